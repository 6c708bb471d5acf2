dfamin_add_module(dfamin_net PkgConfig::isal PkgConfig::xxhash)
