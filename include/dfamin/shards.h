// Shard files: what one worker of a distributed compiler writes. IDs are any 64-bit values, and each record
// may be in any file of the input.
//
// Invalid arguments cause InputError, and other I/O failures std::system_error.
#pragma once

#include <filesystem>
#include <memory>

#include "dfamin/table.h"

#pragma GCC visibility push(default)
namespace dfamin {
inline namespace abi1 {

/// All files of an input agree in every field but `shard_index`.
struct ShardFileHeader {
  std::uint32_t symbol_count = 0;  ///< 1 to 4,096.
  std::uint32_t shard_index = 0;   ///< Less than `shard_count`.
  std::uint32_t shard_count = 1;
  std::uint64_t start_id = 0;
  /// Whether a missing transition leads to a dead state. Otherwise it is an error.
  bool allows_missing_transitions = false;
};

/// Writes one shard file in bounded memory, from records in any order. They wait in a temporary file in the
/// directory of the output, which appears in commit_file, or not at all. After an exception, the writer
/// refuses further calls. Not thread-safe.
class ShardFileWriter {
 public:
  /// `path` ends in .shard, or in .shard.zst for compression on `thread_count` threads.
  ShardFileWriter(const std::filesystem::path& path, const ShardFileHeader& header,
                  unsigned thread_count = 1);
  ShardFileWriter(ShardFileWriter&&) noexcept;
  ShardFileWriter& operator=(ShardFileWriter&&) noexcept;
  ~ShardFileWriter();

  /// Records that `rule_id` matches in the state `state_id`.
  void add_match(std::uint64_t state_id, std::uint32_t rule_id);
  void add_transition(std::uint64_t source_id, std::uint32_t symbol, std::uint64_t target_id);

  /// Makes the file durable, and returns its share of the digest. The shares of all files add up to the
  /// digest of the input, modulo 2^64.
  std::uint64_t commit_file();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace abi1
}  // namespace dfamin
#pragma GCC visibility pop
