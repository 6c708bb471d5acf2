dfamin_add_module(dfamin_config)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS status.css)
file(READ status.css style_sheet)
configure_file(status_style.cpp.in status_style.cpp @ONLY)
target_sources(dfamin_server PRIVATE "${CMAKE_CURRENT_BINARY_DIR}/status_style.cpp")
