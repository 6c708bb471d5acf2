dfamin_add_library(node
  SOURCES cluster_report.cpp node.cpp node_job_service.cpp node_metrics.cpp peer_connector.cpp storage_binding.cpp
  LIBRARIES dfamin_job dfamin_server
)
