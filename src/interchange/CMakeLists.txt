dfamin_add_module(dfamin_rows dfamin_shardfile absl::strings)
