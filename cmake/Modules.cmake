function(dfamin_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS "${parent}/*/CMakeLists.txt")
  foreach(list_file IN LISTS list_files)
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory("${directory}")
  endforeach()
endfunction()

# Gives a library the settings of all modules.
function(dfamin_set_up_library target)
  target_include_directories(${target} PUBLIC "${PROJECT_SOURCE_DIR}/src")
  target_link_libraries(${target} PUBLIC ${ARGN})
  # The shared library links modules too. Hidden symbols keep their calls as direct as in an executable.
  set_target_properties(${target} PROPERTIES POSITION_INDEPENDENT_CODE ON CXX_VISIBILITY_PRESET hidden)
endfunction()

# dfamin_add_module(LIBRARY...) defines the static library dfamin_DIRECTORY from all sources below the current directory.
function(dfamin_add_module)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(dfamin_${name} STATIC ${sources})
  dfamin_set_up_library(dfamin_${name} ${ARGN})
endfunction()

# dfamin_add_id_module(LIBRARIES ... COMPILED_ONCE ...) is like dfamin_add_module, but compiles the other sources for each
# ID width (src/rows/ids.h). compile_commands.json has only the 64-bit commands, so clang-tidy reads each source once.
function(dfamin_add_id_module)
  cmake_parse_arguments(PARSE_ARGV 0 ARG "" "" "LIBRARIES;COMPILED_ONCE")
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME name)
  file(GLOB_RECURSE sources RELATIVE "${CMAKE_CURRENT_SOURCE_DIR}" CONFIGURE_DEPENDS *.cpp)
  list(REMOVE_ITEM sources ${ARG_COMPILED_ONCE})
  add_library(dfamin_${name} STATIC ${ARG_COMPILED_ONCE})
  dfamin_set_up_library(dfamin_${name} ${ARG_LIBRARIES})
  foreach(bits 32 64)
    add_library(dfamin_${name}_id${bits} OBJECT ${sources})
    dfamin_set_up_library(dfamin_${name}_id${bits} ${ARG_LIBRARIES})
    target_sources(dfamin_${name} PRIVATE $<TARGET_OBJECTS:dfamin_${name}_id${bits}>)
  endforeach()
  set_target_properties(dfamin_${name}_id32 PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  target_compile_definitions(dfamin_${name}_id64 PRIVATE DFAMIN_ID_BITS=64 DFAMIN_REJECTS_NARROWING)
endfunction()

# dfamin_add_test(NAME [LONG_TESTS FILTER] SOURCES ... LIBRARIES ...) defines the GoogleTest program NAME_test. CTest runs
# each of its tests in a separate process, as NAME.SUITE.TEST. Those that match the GoogleTest FILTER start first.
function(dfamin_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "LONG_TESTS" "SOURCES;LIBRARIES")
  add_executable(${name}_test ${ARG_SOURCES})
  target_include_directories(${name}_test PRIVATE "${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_test PRIVATE ${ARG_LIBRARIES} GTest::gmock GTest::gtest_main)
  add_dependencies(unit_tests ${name}_test)
  set(options TEST_PREFIX ${name}. NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
  if(ARG_LONG_TESTS)
    gtest_discover_tests(${name}_test ${options} TEST_FILTER "${ARG_LONG_TESTS}" PROPERTIES COST 1000)
    list(APPEND options TEST_FILTER "-${ARG_LONG_TESTS}")
  endif()
  gtest_discover_tests(${name}_test ${options})
endfunction()
