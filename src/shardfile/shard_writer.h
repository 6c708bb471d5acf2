#pragma once

#include <variant>

#include "base/file.h"
#include "base/ordered_pipeline.h"
#include "shardfile/shard_file.h"

namespace dfamin {

/// Writes one shard file from records in any order, in a few MiB for each thread. The header and the digest
/// depend on the record counts, so the records wait in a temporary file beside the output. Not thread-safe.
class ShardWriter {
 public:
  /// Compresses the file if `path` ends in .zst. Throws InvalidInputError.
  ShardWriter(const std::string& path, const ShardShape& shape, std::uint32_t shard_index,
              unsigned thread_count);

  void add_matches(std::span<const MatchRecord> records);
  /// Throws InvalidInputError for a symbol out of range.
  void add_transitions(std::span<const TransitionRecord> records);

  /// The counts are those of the records added so far.
  const ShardHeader& get_header() const { return shard_.header; }

  /// Makes the file appear, and returns its digest share.
  std::uint64_t commit_file();

 private:
  /// The records of one kind.
  struct Section {
    Bytes pending;
    std::vector<SpillBlock> blocks;
  };

  void append_bytes(Section& section, ByteSpan bytes);
  void flush_section(Section& section);
  /// Returns `content` as it is stored in the file.
  Bytes encode_block(Bytes content) const;

  ShardFile shard_;
  bool is_compressed_;
  unsigned thread_count_;
  AtomicFile file_;
  File spill_file_;
  std::uint64_t spill_size_ = 0;
  Section matches_;
  Section transitions_;
  OrderedPipeline<std::monostate, std::pair<Section*, Bytes>> pipeline_;
};

}  // namespace dfamin
