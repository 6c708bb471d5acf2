dfamin_add_library(comm
  SOURCES in_process.cpp local_communicator.cpp rank_barrier.cpp
  LIBRARIES fmt::fmt PkgConfig::highway Threads::Threads)
