find_package(tomlplusplus REQUIRED)

dfamin_add_module(dfamin_shardfile nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus)
