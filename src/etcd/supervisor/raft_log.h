// Reads the end of a Raft log from etcd's write-ahead log files. etcd itself reveals it only after it has
// started, and so may already have voted.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>

namespace dfamin {

/// The last entry of a log. If a log holds a committed entry, so does every log with an equal or greater
/// position: Raft's election restriction rests on the same fact.
struct LogPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  std::strong_ordering operator<=>(const LogPosition&) const = default;  // NOLINT(modernize-use-nullptr)
};

struct RaftLogSummary {
  std::uint64_t member_id = 0;  ///< 0 if there is no readable log.
  LogPosition position;
};

/// Ignores a torn or damaged record and the rest of its file. etcd may be running.
RaftLogSummary read_raft_log(const std::filesystem::path& etcd_directory);

/// The file that etcd appends to, or an empty path.
std::filesystem::path find_newest_log_file(const std::filesystem::path& etcd_directory);

}  // namespace dfamin
