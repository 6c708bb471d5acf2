dfamin_add_test(shard SOURCES distributed_array_test.cpp lookup_test.cpp piece_tasks_test.cpp placement_test.cpp
  range_reader_test.cpp
  LIBRARIES dfamin_shard)
