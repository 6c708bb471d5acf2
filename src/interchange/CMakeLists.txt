dfamin_add_module(dfamin_rows absl::flat_hash_map absl::strings)
