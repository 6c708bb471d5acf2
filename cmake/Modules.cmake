function(dfamin_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS "${parent}/*/CMakeLists.txt")
  foreach(list_file IN LISTS list_files)
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory("${directory}")
  endforeach()
endfunction()

# dfamin_add_module(LIBRARY...) defines the static library dfamin_DIRECTORY from all sources below the current directory.
function(dfamin_add_module)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(dfamin_${name} STATIC ${sources})
  target_include_directories(dfamin_${name} PUBLIC "${PROJECT_SOURCE_DIR}/src")
  target_link_libraries(dfamin_${name} PUBLIC ${ARGN})
  # The shared library links modules too. Hidden symbols keep their calls as direct as in an executable.
  set_target_properties(dfamin_${name} PROPERTIES POSITION_INDEPENDENT_CODE ON CXX_VISIBILITY_PRESET hidden)
endfunction()

# dfamin_add_test(NAME SOURCES ... LIBRARIES ...) defines the GoogleTest program NAME_test. CTest runs each of its
# tests in a separate process, as NAME.SUITE.TEST.
function(dfamin_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "SOURCES;LIBRARIES")
  add_executable(${name}_test ${ARG_SOURCES})
  target_include_directories(${name}_test PRIVATE "${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_test PRIVATE ${ARG_LIBRARIES} GTest::gmock GTest::gtest_main)
  add_dependencies(unit_tests ${name}_test)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()
