find_package(tomlplusplus REQUIRED)

dfamin_add_module(dfamin_automaton nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus)
