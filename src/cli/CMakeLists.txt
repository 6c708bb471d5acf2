find_package(CLI11 REQUIRED)

# An object library, because the linker would not take operator new or malloc_conf from an archive.
add_library(dfamin_allocator OBJECT allocator.cpp)
target_link_libraries(dfamin_allocator PUBLIC dfamin_base)
if(NOT DFAMIN_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)
  target_compile_definitions(dfamin_allocator PRIVATE DFAMIN_USES_JEMALLOC)
  target_link_libraries(dfamin_allocator PUBLIC PkgConfig::jemalloc)
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/allocator.cpp$")
add_executable(dfamin ${sources})
target_link_libraries(dfamin PRIVATE
  CLI11::CLI11
  dfamin_allocator
  dfamin_engine
  dfamin_automaton
  dfamin_client
  dfamin_cluster
  dfamin_generate
  dfamin_interchange
  dfamin_matching
  dfamin_node
  spdlog::spdlog
)
target_include_directories(dfamin PRIVATE "${PROJECT_SOURCE_DIR}/src")
set_target_properties(dfamin PROPERTIES RUNTIME_OUTPUT_DIRECTORY "${PROJECT_BINARY_DIR}")
