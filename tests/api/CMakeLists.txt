dfamin_add_test(api
  SOURCES
    connection_table_test.cpp
    failover_test.cpp
    job_tables_test.cpp
    mock_cluster.cpp
    node_selector_test.cpp
    status_page_test.cpp
    transfer_test.cpp
  LIBRARIES dfamin_client dfamin_server
)
