#include "shardfile/shard_file.h"

#include <fmt/core.h>

#include <array>

#include "automaton/file_extension.h"
#include "automaton/part_stream.h"
#include "base/serialization.h"

namespace dfamin {
namespace {

constexpr std::uint32_t kVersion = 1;
constexpr std::uint32_t kAllowsMissingTransitions = 1;
/// Keeps the size of a file below 2^64.
constexpr std::uint64_t kMaxRecordCount = std::uint64_t{1} << 58;
/// A zstd block of 4 bytes holds at most 128 KiB, and gzip compresses less.
constexpr std::uint64_t kMaxCompressionRatio = 32768;

struct StoredHeader {
  std::array<char, 8> magic;
  std::uint32_t version;
  std::uint32_t symbol_count;
  std::uint32_t shard_index;
  std::uint32_t shard_count;
  std::uint64_t start_id;
  std::uint64_t match_count;
  std::uint64_t transition_count;
  std::uint32_t flags;
  std::array<std::uint32_t, 3> reserved;
};
static_assert(sizeof(StoredHeader) == kShardHeaderSize);

void require_range(const std::string& path, std::string_view field, std::uint64_t value,
                   std::uint64_t minimum, std::uint64_t maximum) {
  if (value >= minimum && value <= maximum) return;
  throw InvalidInputError(fmt::format("{}: {} is {}, expected {}{}", path, field, value, minimum,
                                      minimum == maximum ? "" : fmt::format(" to {}", maximum)));
}

void validate_header(const ShardFile& shard) {
  const ShardHeader& header = shard.header;
  require_range(shard.path, "symbol_count", header.shape.symbol_count, 1, kMaxSymbolCount);
  require_range(shard.path, "shard_count", header.shape.shard_count, 1, UINT32_MAX);
  require_range(shard.path, "shard_index", header.shard_index, 0, header.shape.shard_count - 1);
  require_range(shard.path, "match_count", header.match_count, 0, kMaxRecordCount);
  require_range(shard.path, "transition_count", header.transition_count, 0, kMaxRecordCount);
}

ShardHeader read_header(const std::string& path, PartStream& stream) {
  const std::string bytes = stream.take_text(kShardHeaderSize);
  if (!kShardMagic.starts_with(bytes.substr(0, kShardMagic.size())))
    throw InvalidInputError(fmt::format("{}: not a shard file, expected the magic {}", path, kShardMagic));
  if (bytes.size() < kShardHeaderSize) {
    throw InvalidInputError(fmt::format("{}: header is truncated to {} bytes, expected {}", path,
                                        bytes.size(), kShardHeaderSize));
  }
  const auto stored = ByteReader(std::as_bytes(std::span(bytes))).read_value<StoredHeader>();
  require_range(path, "version", stored.version, kVersion, kVersion);
  require_range(path, "flags", stored.flags, 0, kAllowsMissingTransitions);
  if (stored.reserved != decltype(stored.reserved){})
    throw InvalidInputError(fmt::format("{}: reserved header bytes 52 to 63 are not zero", path));
  return {{stored.symbol_count, stored.shard_count, stored.start_id, stored.flags != 0},
          stored.shard_index,
          stored.match_count,
          stored.transition_count};
}

ShardFile open_shard(const InputFile& file) {
  PartStream stream(file);
  ShardFile shard{file.path, read_header(file.path, stream), file.version};
  validate_header(shard);
  // The size of a compressed file is checked while its records are read, unless it cannot be right.
  if (!stream.is_compressed() ||
      shard.header.get_record_bytes() / kMaxCompressionRatio > InputReader(file).get_size()) {
    const std::uint64_t size = stream.skip_bytes(UINT64_MAX);
    validate_shard_size(shard, size, stream.is_truncated());
  }
  return shard;
}

void require_equal_shapes(const ShardFile& shard, const ShardFile& first_shard) {
  const auto require_equal = [&](std::string_view field, auto ShardShape::*member) {
    const std::uint64_t value = shard.header.shape.*member;
    const std::uint64_t expected = first_shard.header.shape.*member;
    if (value == expected) return;
    throw InvalidInputError(fmt::format("{}: {} is {}, but that of {} is {}", shard.path, field, value,
                                        first_shard.path, expected));
  };
  require_equal("symbol_count", &ShardShape::symbol_count);
  require_equal("shard_count", &ShardShape::shard_count);
  require_equal("start_id", &ShardShape::start_id);
  require_equal("flags", &ShardShape::allows_missing_transitions);
}

std::vector<ShardFile> sort_shards(std::span<const ShardFile> shards) {
  std::vector<ShardFile> sorted(shards.begin(), shards.end());
  std::ranges::stable_sort(sorted, {}, [](const ShardFile& shard) { return shard.header.shard_index; });
  return sorted;
}

}  // namespace

bool has_shard_extension(const std::filesystem::path& path) {
  return parse_file_extension(path).format == ".shard";
}

Bytes encode_shard_header(const ShardHeader& header) {
  StoredHeader stored{.version = kVersion,
                      .symbol_count = header.shape.symbol_count,
                      .shard_index = header.shard_index,
                      .shard_count = header.shape.shard_count,
                      .start_id = header.shape.start_id,
                      .match_count = header.match_count,
                      .transition_count = header.transition_count,
                      .flags = header.shape.allows_missing_transitions ? kAllowsMissingTransitions : 0};
  std::ranges::copy(kShardMagic, stored.magic.begin());
  ByteWriter writer;
  writer.write_value(stored);
  return writer.take_bytes();
}

std::vector<ShardFile> open_shards(std::span<const std::string> paths) {
  // All versions are taken first, so that the files have existed together.
  const std::vector<InputFile> files(paths.begin(), paths.end());
  std::vector<ShardFile> shards;
  std::ranges::transform(files, std::back_inserter(shards), open_shard);
  shards = sort_shards(shards);
  validate_shards(shards);
  return shards;
}

void validate_shards(std::span<const ShardFile> shards) {
  for (const ShardFile& shard : shards) {
    validate_header(shard);
    require_equal_shapes(shard, shards[0]);
  }
  const std::vector<ShardFile> sorted = sort_shards(shards);
  for (std::size_t index = 1; index < sorted.size(); ++index) {
    if (sorted[index].header.shard_index != sorted[index - 1].header.shard_index) continue;
    throw InvalidInputError(fmt::format("{}: shard_index {} is repeated: {} has it too", sorted[index].path,
                                        sorted[index].header.shard_index, sorted[index - 1].path));
  }
}

void validate_shard_coverage(std::span<const ShardFile> shards) {
  if (shards.empty()) throw InvalidInputError("input has no shard");
  validate_shards(shards);
  const std::vector<ShardFile> sorted = sort_shards(shards);
  const std::uint32_t shard_count = sorted[0].header.shape.shard_count;
  if (sorted.size() == shard_count) return;
  std::size_t missing_index = 0;
  while (missing_index < sorted.size() && sorted[missing_index].header.shard_index == missing_index)
    ++missing_index;
  throw InvalidInputError(
      fmt::format("{}: shard_index {} is missing: the input has {} of shard_count {} files", sorted[0].path,
                  missing_index, sorted.size(), shard_count));
}

void validate_shard_size(const ShardFile& shard, std::uint64_t size, bool is_truncated) {
  const ShardHeader& header = shard.header;
  if (size == header.get_record_bytes()) {
    if (!is_truncated) return;
    throw InvalidInputError(fmt::format("{}: compressed stream is truncated", shard.path));
  }
  throw InvalidInputError(
      fmt::format("{}: shard_index {} {} {} bytes, expected {} for match_count {} and transition_count {}",
                  shard.path, header.shard_index,
                  size < header.get_record_bytes() ? "is truncated to" : "has", kShardHeaderSize + size,
                  kShardHeaderSize + header.get_record_bytes(), header.match_count, header.transition_count));
}

void validate_transitions(const ShardFile& shard, std::span<const TransitionRecord> records) {
  const std::uint32_t symbol_count = shard.header.shape.symbol_count;
  for (const TransitionRecord& record : records) {
    if (record.symbol < symbol_count) continue;
    throw InvalidInputError(fmt::format("{}: state {}: symbol is {}, expected less than symbol_count {}",
                                        shard.path, format_user_id(record.source_id), record.symbol,
                                        symbol_count));
  }
}

std::string describe_conflict(const TransitionRecord& record, UserId other_target_id) {
  return fmt::format("state {}: conflict on symbol {}: target is {}, but another record has {}",
                     format_user_id(record.source_id), record.symbol, format_user_id(record.target_id),
                     format_user_id(other_target_id));
}

std::string describe_missing_transition(UserId source_id, std::size_t symbol, std::uint64_t missing_count) {
  return fmt::format(
      "state {}: transition on symbol {} is missing from all shards{}; if missing transitions lead to a dead "
      "state, set flags to 1",
      format_user_id(source_id), symbol,
      missing_count == 0 ? "" : fmt::format(" ({} missing in total)", missing_count));
}

std::string format_user_id(UserId id) {
  return id <= UINT32_MAX ? std::to_string(id) : fmt::format("{0} ({0:#x})", id);
}

}  // namespace dfamin
