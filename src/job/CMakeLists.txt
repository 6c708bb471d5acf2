dfamin_add_module(dfamin_cluster dfamin_grouping dfamin_storage absl::btree)
