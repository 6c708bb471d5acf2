dfamin_add_library(statistics
  SOURCES statistics.cpp
  LIBRARIES dfamin_generate absl::flat_hash_map PkgConfig::zstd
)
target_include_directories(dfamin_statistics PUBLIC "${PROJECT_SOURCE_DIR}")

find_package(CLI11 REQUIRED)
add_executable(input-statistics main.cpp)
target_link_libraries(input-statistics PRIVATE CLI11::CLI11 dfamin_automaton dfamin_statistics)
set_target_properties(input-statistics PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")
