add_library(dfamin_statistics STATIC statistics.cpp)
target_include_directories(dfamin_statistics PUBLIC "${PROJECT_SOURCE_DIR}" "${PROJECT_SOURCE_DIR}/src")
target_link_libraries(dfamin_statistics PUBLIC dfamin_generate PkgConfig::zstd)

find_package(CLI11 REQUIRED)
add_executable(input-statistics main.cpp)
target_link_libraries(input-statistics PRIVATE CLI11::CLI11 dfamin_automaton dfamin_statistics)
set_target_properties(input-statistics PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")
