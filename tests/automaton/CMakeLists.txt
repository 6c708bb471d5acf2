dfamin_add_test(automaton
  SOURCES invalid_part_test.cpp part_test.cpp row_codec_test.cpp row_hash_test.cpp segment_test.cpp
    sorted_rows_test.cpp
  LIBRARIES dfamin_rows
)
