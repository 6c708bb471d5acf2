dfamin_add_test(base
  SOURCES file_test.cpp machine_test.cpp memory_budget_test.cpp ordered_pipeline_test.cpp record_codec_test.cpp
          scratch_file_test.cpp sparse_codec_test.cpp
  LIBRARIES dfamin_base
)
