find_package(cereal REQUIRED)
dfamin_add_module(dfamin_base cereal::cereal absl::cleanup absl::function_ref OpenSSL::SSL spdlog::spdlog)
