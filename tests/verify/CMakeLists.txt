add_library(verify_test_proofs STATIC naive_proof.cpp naive_refinement.cpp stored_proof.cpp)
target_include_directories(verify_test_proofs PUBLIC "${PROJECT_SOURCE_DIR}")
target_link_libraries(verify_test_proofs PUBLIC dfamin_verify GTest::gmock)

dfamin_add_test(verify
  LONG_TESTS "*.AgreesWithNaiveCheckerOnTheLargestPieces/*"
  SOURCES
    dense_rows_test.cpp
    equations_test.cpp
    equivalence_test.cpp
    failure_propagation_test.cpp
    forgery_test.cpp
    hot_parents_test.cpp
    kernels_test.cpp
    minimality_test.cpp
    mutation_test.cpp
    mutations.cpp
    naive_checker.cpp
    progress_test.cpp
    striped_layout_test.cpp
  LIBRARIES dfamin_generate verify_test_proofs
)
