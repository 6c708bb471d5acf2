# Tests of the code with 64-bit IDs.
dfamin_add_test(id64
  SOURCES aliasing_test.cpp large_shard_test.cpp stored_formats_test.cpp wide_rows_test.cpp
  LIBRARIES dfamin_generate dfamin_job
)

# verify_test has the same sources with 32-bit IDs, and clang-tidy reads those.
set(verify_sources mutation_test.cpp mutations.cpp naive_checker.cpp naive_proof.cpp naive_refinement.cpp stored_proof.cpp)
list(TRANSFORM verify_sources PREPEND ../verify/)
dfamin_add_test(id64_verify SOURCES ${verify_sources} LIBRARIES dfamin_generate dfamin_verify)
set_target_properties(id64_verify_test PROPERTIES EXPORT_COMPILE_COMMANDS OFF)

foreach(target id64_test id64_verify_test)
  target_compile_definitions(${target} PRIVATE DFAMIN_ID_BITS=64)
endforeach()
