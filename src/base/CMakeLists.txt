dfamin_add_library(base
  SOURCES
    file.cpp
    memory_store.cpp
    record_codec.cpp
    units.cpp
  LIBRARIES fmt::fmt Threads::Threads
)
