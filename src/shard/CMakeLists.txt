dfamin_add_library(shard
  SOURCES placement.cpp shard.cpp shard_io.cpp
  LIBRARIES dfamin_automaton dfamin_comm fmt::fmt
)
