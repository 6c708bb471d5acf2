# A program of its own, because it replaces the allocation functions. ThreadSanitizer does not allow that.
if(NOT DFAMIN_SANITIZERS MATCHES "thread")
  dfamin_add_test(allocation
    LONG_TESTS "*EachRefusal/Jumps"
    SOURCES refusal_test.cpp refusing_allocator.cpp ../grouping/shard_input.cpp
    LIBRARIES dfamin_generate dfamin_grouping storage_test_cluster
  )
endif()
