add_library(storage_test_cluster STATIC storage_cluster.cpp)
target_include_directories(storage_test_cluster PUBLIC "${PROJECT_SOURCE_DIR}")
target_link_libraries(storage_test_cluster PUBLIC dfamin_storage)

dfamin_add_test(storage
  SOURCES adjacent_loss_test.cpp chosen_minority_test.cpp fragment_test.cpp garbage_test.cpp handover_test.cpp large_cluster_test.cpp job_log_test.cpp
    pack_damage_test.cpp placement_change_test.cpp placement_test.cpp read_window_test.cpp read_write_test.cpp
    redundancy_test.cpp repair_test.cpp slow_link_test.cpp tolerance_test.cpp wide_code_test.cpp
  LIBRARIES storage_test_cluster
)
dfamin_add_test(replacement
  SOURCES promised_loss_test.cpp replacement_test.cpp simulated_fleet.cpp
  LIBRARIES storage_test_cluster dfamin_cluster
)

add_executable(storage_benchmark storage_benchmark.cpp)
target_link_libraries(storage_benchmark PRIVATE storage_test_cluster)
add_executable(stall_simulation stall_simulation.cpp)
target_link_libraries(stall_simulation PRIVATE storage_test_cluster)
