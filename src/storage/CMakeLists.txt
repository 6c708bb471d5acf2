dfamin_add_module(dfamin_net absl::flat_hash_map absl::flat_hash_set PkgConfig::isal PkgConfig::xxhash)
