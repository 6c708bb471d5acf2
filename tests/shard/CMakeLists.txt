dfamin_add_test(shard SOURCES placement_test.cpp LIBRARIES dfamin_shard)
