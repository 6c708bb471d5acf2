dfamin_add_library(interchange
  SOURCES
    att_parser.cpp
    att_reader.cpp
    att_writer.cpp
    automaton_writer.cpp
    csv_parser.cpp
    csv_reader.cpp
    csv_writer.cpp
    dot_writer.cpp
    input.cpp
    line_reader.cpp
    symbol_table.cpp
    text_format.cpp
  LIBRARIES dfamin_automaton absl::flat_hash_map absl::strings
)
