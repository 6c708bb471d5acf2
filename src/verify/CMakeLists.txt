dfamin_add_module(dfamin_shard absl::flat_hash_map)
