dfamin_add_library(client
  SOURCES
    api_client.cpp
    download.cpp
    failover_transport.cpp
    http_connection.cpp
    node_selector.cpp
    upload.cpp
  LIBRARIES dfamin_api_protocol dfamin_interchange absl::strings dfamin_curl spdlog::spdlog
)
