dfamin_add_library(base
  SOURCES
    file.cpp
    memory_store.cpp
    record_codec.cpp
    space_reserver.cpp
    units.cpp
  LIBRARIES fmt::fmt PkgConfig::highway Threads::Threads
)

find_package(CURL 7.85 REQUIRED)
dfamin_add_library(curl SOURCES curl_library.cpp LIBRARIES fmt::fmt ${CMAKE_DL_LIBS})
target_include_directories(dfamin_curl SYSTEM PUBLIC ${CURL_INCLUDE_DIRS})
