dfamin_add_test(verify
  SOURCES
    dense_rows_test.cpp
    equivalence_test.cpp
    jump_test.cpp
    mapped_rows_test.cpp
    minimality_test.cpp
    mutation_test.cpp
    mutations.cpp
    naive_checker.cpp
    naive_proof.cpp
    progress_test.cpp
    request_plan_test.cpp
    row_edges_test.cpp
    signatures_test.cpp
    stored_proof.cpp
  LIBRARIES dfamin_generate dfamin_verify
)
