cmake_minimum_required(VERSION 3.25)
project(dfamin VERSION 0.6.0 DESCRIPTION "Distributed minimizer of deterministic automata" LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  add_compile_options(-march=x86-64-v2)  # For popcnt. Wider SIMD is dispatched at run time.
endif()

set(DFAMIN_SANITIZERS "" CACHE STRING "Value of -fsanitize=, or empty for none")
if(DFAMIN_SANITIZERS)
  add_compile_options(-O1 -g1 -fsanitize=${DFAMIN_SANITIZERS} -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS)
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)  # Asio has fences, which ThreadSanitizer ignores.
  add_link_options(-fsanitize=${DFAMIN_SANITIZERS})
endif()

include(CTest)
include(cmake/Dependencies.cmake)
include(cmake/Modules.cmake)

# Each directory of src/ and tests/ with a CMakeLists.txt is one module.
dfamin_add_subdirectories(src)
if(BUILD_TESTING)
  find_package(GTest REQUIRED)
  include(GoogleTest)
  add_custom_target(unit_tests)
  dfamin_add_subdirectories(tests)
  dfamin_add_subdirectories(bench)
endif()

include(cmake/Packaging.cmake)
