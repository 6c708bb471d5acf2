pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)

dfamin_add_library(storage
  SOURCES
    erasure_code.cpp fragment_disk.cpp fragment_reader.cpp
    fragment_record.cpp fragment_server.cpp inventory.cpp locator.cpp placement_log.cpp
    placement_tracker.cpp read_part.cpp read_task.cpp repairer.cpp
    segment_writer.cpp storage_service.cpp stripe.cpp
  LIBRARIES
    dfamin_base dfamin_comm absl::flat_hash_map absl::flat_hash_set fmt::fmt spdlog::spdlog PkgConfig::isal
    PkgConfig::xxhash Threads::Threads
)
