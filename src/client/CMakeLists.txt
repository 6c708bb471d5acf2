dfamin_add_module(dfamin_api dfamin_interchange absl::strings spdlog::spdlog)
