dfamin_add_module(dfamin_api dfamin_net absl::random_random absl::strings OpenSSL::Crypto)
