dfamin_add_library(automaton
  SOURCES
    dataset.cpp
    digest.cpp
    packed_rows.cpp
    row_codec.cpp
    row_ops.cpp
    stored_automaton.cpp
  LIBRARIES dfamin_base PkgConfig::highway PkgConfig::xxhash PkgConfig::zstd
)
