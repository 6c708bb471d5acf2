dfamin_add_library(engine
  SOURCES engine.cpp local_engine.cpp result_check.cpp result_index.cpp
  LIBRARIES dfamin_refine dfamin_verify spdlog::spdlog
)
