dfamin_add_test(job
  SOURCES
    capacity_test.cpp
    checkpoint_store_test.cpp
    committer_test.cpp
    decisions_test.cpp
    fault_detector_test.cpp
    job_lifecycle_test.cpp
    job_status_test.cpp
    link_survey_test.cpp
    oom_kill_marker_test.cpp
    planning_test.cpp
    receipt_test.cpp
    redundancy_problems_test.cpp
    upload_committer_test.cpp
  LIBRARIES dfamin_node storage_test_cluster
)
