file(GLOB sources CONFIGURE_DEPENDS *.cpp)
file(GLOB headers CONFIGURE_DEPENDS "${PROJECT_SOURCE_DIR}/include/dfamin/*.h")
add_library(dfamin_library SHARED ${sources})
target_sources(dfamin_library PUBLIC FILE_SET HEADERS BASE_DIRS "${PROJECT_SOURCE_DIR}/include" FILES ${headers})
target_compile_features(dfamin_library PUBLIC cxx_std_20)
# Debian's archives of Abseil are not position-independent. Shared libraries that precede them supply the symbols.
target_link_libraries(dfamin_library PRIVATE
  -Wl,--no-as-needed absl_hash absl_low_level_hash absl_raw_hash_set absl_strings absl_throw_delegate -Wl,--as-needed
  dfamin_engine dfamin_interchange)
target_link_options(dfamin_library PRIVATE
  LINKER:--gc-sections "LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map")
set_target_properties(dfamin_library PROPERTIES
  OUTPUT_NAME dfamin
  EXPORT_NAME dfamin
  SOVERSION 1  # As in the namespace abi1.
  LINK_DEPENDS "${CMAKE_CURRENT_SOURCE_DIR}/exports.map"
)
