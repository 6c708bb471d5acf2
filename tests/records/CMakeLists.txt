dfamin_add_test(records
  SOURCES adoption_test.cpp protocol_test.cpp rebuild_test.cpp rebuild_walk_test.cpp
    record_file_test.cpp simulated_cluster.cpp simulated_etcd.cpp
  LIBRARIES dfamin_records
)
