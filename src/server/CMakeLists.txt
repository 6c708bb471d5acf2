find_package(Boost 1.81 REQUIRED)

dfamin_add_library(api_protocol
  SOURCES protocol.cpp status_fields.cpp
  LIBRARIES dfamin_automaton dfamin_refine nlohmann_json::nlohmann_json PkgConfig::xxhash
)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS status.css)
file(READ status.css style_sheet)
configure_file(status_style.cpp.in status_style.cpp @ONLY)

dfamin_add_library(server
  SOURCES
    api_server.cpp
    block_plot.cpp
    connection_table.cpp
    http_server.cpp
    metrics.cpp
    routes.cpp
    status_page.cpp
    worker_pool.cpp
    "${CMAKE_CURRENT_BINARY_DIR}/status_style.cpp"
  LIBRARIES dfamin_api_protocol dfamin_cluster absl::strings Boost::headers OpenSSL::SSL spdlog::spdlog
)
