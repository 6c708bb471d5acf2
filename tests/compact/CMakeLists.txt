dfamin_add_test(compact SOURCES compact_file_test.cpp LIBRARIES dfamin_rows dfamin_generate)
target_compile_definitions(compact_test PRIVATE GOLDEN_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/formats/golden")
