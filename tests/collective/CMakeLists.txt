dfamin_add_test(collective
  SOURCES communicator_test.cpp network_group_test.cpp rank_service_test.cpp routed_operation_test.cpp
    spin_backoff_test.cpp transport_test.cpp
  LIBRARIES dfamin_collective
)
