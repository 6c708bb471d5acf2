dfamin_add_module(absl::strings fmt::fmt spdlog::spdlog PkgConfig::highway Threads::Threads ${CMAKE_DL_LIBS})

# curl_library.cpp loads libcurl on first use, so only its headers are needed here.
find_package(CURL 7.85 REQUIRED)
target_include_directories(dfamin_base SYSTEM PUBLIC ${CURL_INCLUDE_DIRS})
