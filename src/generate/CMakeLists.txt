dfamin_add_library(generate
  SOURCES
    aho_corasick.cpp
    deep_families.cpp
    generator.cpp
    ids_family.cpp
    ids_matcher.cpp
    shallow_families.cpp
    unrolled_generator.cpp
  LIBRARIES fmt::fmt
)
