dfamin_add_id_module(LIBRARIES dfamin_shard absl::flat_hash_map)
