dfamin_add_test(formats SOURCES golden_test.cpp LIBRARIES dfamin_job)
target_compile_definitions(formats_test PRIVATE GOLDEN_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/golden")
