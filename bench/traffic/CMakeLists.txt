find_package(CLI11 REQUIRED)
add_executable(traffic-benchmark main.cpp)
target_link_libraries(traffic-benchmark PRIVATE CLI11::CLI11 dfamin_engine)
set_target_properties(traffic-benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")
