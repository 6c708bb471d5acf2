dfamin_add_module(dfamin_config PkgConfig::xxhash)
