dfamin_add_test(shard SOURCES lookup_test.cpp placement_test.cpp LIBRARIES dfamin_shard)
