dfamin_add_module(dfamin_base absl::cleanup absl::function_ref OpenSSL::SSL spdlog::spdlog)
