find_package(Boost 1.81 REQUIRED)
find_package(cereal REQUIRED)
dfamin_add_module(dfamin_base Boost::headers cereal::cereal absl::cleanup absl::function_ref OpenSSL::SSL spdlog::spdlog)
