add_executable(scan-benchmark main.cpp)
target_link_libraries(scan-benchmark PRIVATE dfamin_library fmt::fmt)
set_target_properties(scan-benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")
