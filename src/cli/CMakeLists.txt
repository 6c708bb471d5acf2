find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(dfamin ${sources})
target_link_libraries(dfamin PRIVATE
  CLI11::CLI11
  dfamin_engine
  dfamin_automaton
  dfamin_client
  dfamin_cluster
  dfamin_generate
  dfamin_interchange
  dfamin_node
  spdlog::spdlog
)
target_include_directories(dfamin PRIVATE "${PROJECT_SOURCE_DIR}/src")
set_target_properties(dfamin PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")

if(NOT DFAMIN_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  set_source_files_properties(allocator.cpp PROPERTIES COMPILE_DEFINITIONS DFAMIN_USES_JEMALLOC)
  target_link_libraries(dfamin PRIVATE PkgConfig::jemalloc)
endif()
