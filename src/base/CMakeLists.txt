dfamin_add_module(absl::strings Boost::headers fmt::fmt spdlog::spdlog PkgConfig::highway PkgConfig::xxhash Threads::Threads ${CMAKE_DL_LIBS})
set_source_files_properties(program_version.cpp PROPERTIES COMPILE_DEFINITIONS DFAMIN_VERSION="${PROJECT_VERSION}")

# curl_library.cpp loads libcurl on first use, so only its headers are needed here.
find_package(CURL 7.85 REQUIRED)
target_include_directories(dfamin_base SYSTEM PUBLIC ${CURL_INCLUDE_DIRS})
