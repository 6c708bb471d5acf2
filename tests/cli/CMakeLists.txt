dfamin_add_test(cli
  SOURCES result_writer_test.cpp "${PROJECT_SOURCE_DIR}/src/cli/result_writer.cpp"
  LIBRARIES dfamin_interchange
)
dfamin_add_test(allocator SOURCES allocator_test.cpp LIBRARIES dfamin_allocator)
