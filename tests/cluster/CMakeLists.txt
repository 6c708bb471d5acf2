dfamin_add_test(cluster
  SOURCES
    configuration_test.cpp
    etcd_client_test.cpp
    etcd_command_test.cpp
    etcd_gateway_test.cpp
    membership_test.cpp
    mirror_test.cpp
    outdated_state_test.cpp
    retirement_test.cpp
    upgrade_test.cpp
    view_decoding_test.cpp
    voter_availability_test.cpp
    voter_discovery_test.cpp
    voter_selection_test.cpp
  LIBRARIES dfamin_cluster
)
dfamin_add_test(cluster_disk SOURCES damaged_database_test.cpp
    disk_loss_test.cpp legacy_start_test.cpp member_action_test.cpp member_policy_test.cpp
    LIBRARIES dfamin_cluster)
