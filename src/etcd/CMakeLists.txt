dfamin_add_module(dfamin_records PkgConfig::isal)
