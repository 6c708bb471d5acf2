add_executable(row-costs main.cpp)
target_include_directories(row-costs PRIVATE "${PROJECT_SOURCE_DIR}")
target_link_libraries(row-costs PRIVATE dfamin_allocator dfamin_rows)
set_target_properties(row-costs PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")
