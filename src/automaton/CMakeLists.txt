dfamin_add_module(dfamin_base PkgConfig::highway PkgConfig::xxhash PkgConfig::zstd)
