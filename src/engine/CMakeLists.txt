dfamin_add_module(dfamin_refine dfamin_verify spdlog::spdlog)
