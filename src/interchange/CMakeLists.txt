dfamin_add_module(dfamin_rows dfamin_shardfile absl::flat_hash_map absl::strings)
