dfamin_add_module(dfamin_compact absl::flat_hash_map absl::flat_hash_set)
