dfamin_add_test(engine
  LONG_TESTS "EngineProperty.*:SweepRounds.*"
  SOURCES edge_index_test.cpp id_width_test.cpp
    input_hash_test.cpp jump_test.cpp known_faults_test.cpp local_engine_test.cpp property_test.cpp
    reachability_test.cpp renumbering_progress_test.cpp renumbering_test.cpp row_sort_test.cpp
    result_index_test.cpp recorded_rounds_test.cpp resumed_rounds_test.cpp simulated_job.cpp skew_test.cpp step_limit_test.cpp
    sweep_rounds_test.cpp test_automata.cpp truncation_test.cpp
  LIBRARIES dfamin_engine dfamin_generate
)
