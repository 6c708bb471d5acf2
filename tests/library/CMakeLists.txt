dfamin_add_test(library SOURCES compact_test.cpp library_test.cpp shards_test.cpp LIBRARIES dfamin_library PkgConfig::xxhash)

# The integration tests build the example against an installed copy. This target gives the linter its flags.
add_executable(minimize_file EXCLUDE_FROM_ALL "${PROJECT_SOURCE_DIR}/examples/library/minimize_file.cpp")
target_link_libraries(minimize_file PRIVATE dfamin_library)
target_compile_definitions(library_test PRIVATE GOLDEN_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/formats/golden")
target_compile_definitions(library_test PRIVATE LIBRARY_TEST_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
