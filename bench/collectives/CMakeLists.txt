add_executable(collective_bench EXCLUDE_FROM_ALL collective_bench.cpp)
target_include_directories(collective_bench PRIVATE "${PROJECT_SOURCE_DIR}")
target_link_libraries(collective_bench PRIVATE dfamin_comm)
