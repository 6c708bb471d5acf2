dfamin_add_id_module(
  LIBRARIES dfamin_refine dfamin_renumber dfamin_verify
  COMPILED_ONCE certificate_cache.cpp local_engine.cpp memory_estimate.cpp resources.cpp result_check.cpp
               result_index.cpp result_index_writer.cpp result_read_back.cpp
)
