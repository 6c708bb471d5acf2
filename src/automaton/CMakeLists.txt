find_package(ZLIB REQUIRED)
dfamin_add_module(dfamin_base OpenSSL::Crypto PkgConfig::highway PkgConfig::xxhash PkgConfig::zstd ZLIB::ZLIB)
