dfamin_add_test(cli
  SOURCES result_writer_test.cpp "${PROJECT_SOURCE_DIR}/src/cli/result_writer.cpp"
  LIBRARIES dfamin_interchange
)
