dfamin_add_module(dfamin_config)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS status.css status.js)
file(READ status.css style_sheet)
file(READ status.js script)
configure_file(status_assets.cpp.in status_assets.cpp @ONLY)
target_sources(dfamin_server PRIVATE "${CMAKE_CURRENT_BINARY_DIR}/status_assets.cpp")
