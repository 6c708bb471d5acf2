// The headers and records of shard files (docs/reference/shards.md). Every function throws InvalidInputError
// for bad input.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "automaton/label_table.h"
#include "base/input_file.h"
#include "base/packed_integer.h"

namespace dfamin {

/// The name that the user's compiler gives to a state. Every value is valid.
using UserId = std::uint64_t;

inline constexpr std::size_t kShardHeaderSize = 64;
inline constexpr std::string_view kShardMagic = "DFASHARD";

struct MatchRecord {
  PackedUint64 state_id;
  RuleId rule_id;
};
static_assert(sizeof(MatchRecord) == 12);

struct TransitionRecord {
  PackedUint64 source_id;
  std::uint32_t symbol;
  PackedUint64 target_id;
};
static_assert(sizeof(TransitionRecord) == 20);

/// The header fields that all files of an input share.
struct ShardShape {
  std::uint32_t symbol_count = 0;
  std::uint32_t shard_count = 0;
  UserId start_id = 0;
  bool allows_missing_transitions = false;

  bool operator==(const ShardShape&) const = default;
};

struct ShardHeader {
  ShardShape shape;
  std::uint32_t shard_index = 0;
  std::uint64_t match_count = 0;
  std::uint64_t transition_count = 0;

  /// The uncompressed bytes after the header. Requires validate_shards.
  std::uint64_t get_record_bytes() const {
    return match_count * sizeof(MatchRecord) + transition_count * sizeof(TransitionRecord);
  }
};

struct ShardFile {
  std::string path;
  ShardHeader header;
  FileVersion version;  ///< Of the file that the header came from.
};

/// Whether `path` ends in .shard, in any case and before the extension of a compressor.
bool has_shard_extension(const std::filesystem::path& path);

Bytes encode_shard_header(const ShardHeader& header);

/// Reads the headers of the files `paths`, and applies validate_shards. Returns them by `shard_index`.
std::vector<ShardFile> open_shards(std::span<const std::string> paths);

/// Checks that each header is valid, that all have the same shape, and that no `shard_index` is repeated.
/// Accesses no file: `path` is used in messages only.
void validate_shards(std::span<const ShardFile> shards);

/// Applies validate_shards, and checks that no `shard_index` is missing.
void validate_shard_coverage(std::span<const ShardFile> shards);

/// Checks the `size` of the uncompressed bytes after the header. `is_truncated` says that a compressed stream
/// ends early.
void validate_shard_size(const ShardFile& shard, std::uint64_t size, bool is_truncated);

/// Checks the symbols of `records`.
void validate_transitions(const ShardFile& shard, std::span<const TransitionRecord> records);

// These return messages about the records of all files together.
std::string describe_conflict(const TransitionRecord& record, UserId other_target_id);
/// `missing_count` is 0 if it is unknown.
std::string describe_missing_transition(UserId source_id, std::size_t symbol, std::uint64_t missing_count);

/// Returns `id` for a message: in decimal, and also in hexadecimal if it exceeds 32 bits.
std::string format_user_id(UserId id);

}  // namespace dfamin
