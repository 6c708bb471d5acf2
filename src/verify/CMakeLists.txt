dfamin_add_id_module(
  LIBRARIES dfamin_shard dfamin_shardfile
  COMPILED_ONCE shards/record_hash.cpp shards/transition_check.cpp
)
