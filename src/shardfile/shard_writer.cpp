#include "shardfile/shard_writer.h"

#include <fmt/core.h>

#include "automaton/file_extension.h"
#include "automaton/stream_hash.h"
#include "automaton/zstd_frame.h"

namespace dfamin {
namespace {

constexpr std::size_t kBlockBytes = 1 << 20;
constexpr int kCompressionLevel = 1;

ShardFile make_shard(const std::string& path, const ShardShape& shape, std::uint32_t shard_index) {
  const auto [format, compression] = parse_file_extension(path);
  if (!has_shard_extension(path) || !(compression.empty() || compression == ".zst")) {
    throw InvalidInputError(
        fmt::format("{}: extension is \"{}{}\", expected .shard or .shard.zst", path, format, compression));
  }
  ShardFile shard{path, {shape, shard_index}};
  validate_shards({&shard, 1});
  return shard;
}

/// Frees the disk space of `block` if the file system can, so that the records are not stored twice.
void release_block(const File& file, const SpillBlock& block) {
  fallocate(file.get_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
            static_cast<off_t>(block.offset), static_cast<off_t>(block.size));
}

struct CopiedBlock {
  Bytes stored;
  Bytes content;  ///< Empty if it is `stored`.
};

}  // namespace

ShardWriter::ShardWriter(const std::string& path, const ShardShape& shape, std::uint32_t shard_index,
                         unsigned thread_count)
    : shard_(make_shard(path, shape, shard_index)),
      is_compressed_(!parse_file_extension(path).compression.empty()),
      thread_count_(is_compressed_ ? thread_count : 1),
      file_(path),
      spill_file_(create_scratch_file(file_.get_path().parent_path())),
      pipeline_(thread_count_, [this](const std::pair<Section*, Bytes>& block) {
        block.first->blocks.push_back(write_spill_block(spill_file_, spill_size_, block.second));
        spill_size_ += block.second.size();
      }) {}

void ShardWriter::add_matches(std::span<const MatchRecord> records) {
  shard_.header.match_count += records.size();
  append_bytes(matches_, std::as_bytes(records));
}

void ShardWriter::add_transitions(std::span<const TransitionRecord> records) {
  validate_transitions(shard_, records);
  shard_.header.transition_count += records.size();
  append_bytes(transitions_, std::as_bytes(records));
}

std::uint64_t ShardWriter::commit_file() {
  flush_section(matches_);
  flush_section(transitions_);
  pipeline_.drain_results();

  StreamHash hash;
  const Bytes header = encode_shard_header(shard_.header);
  hash.add_bytes(header);
  file_.append_bytes(encode_block(header));
  OrderedPipeline<std::monostate, CopiedBlock> copies(thread_count_, [&](const CopiedBlock& block) {
    hash.add_bytes(is_compressed_ ? block.content : block.stored);
    file_.append_bytes(block.stored);
  });
  for (const Section* section : {&matches_, &transitions_}) {
    for (const SpillBlock& block : section->blocks) {
      copies.submit_task([this, block](std::monostate& /*scratch*/) {
        CopiedBlock copy;
        read_spill_block(spill_file_, block, copy.stored);
        release_block(spill_file_, block);
        if (is_compressed_) copy.content = decompress_frame(copy.stored, kBlockBytes);
        return copy;
      });
    }
  }
  copies.drain_results();
  file_.commit_file();
  return hash.get_hash();
}

void ShardWriter::append_bytes(Section& section, ByteSpan bytes) {
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), kBlockBytes - section.pending.size());
    section.pending.reserve(kBlockBytes);
    section.pending.append(bytes.first(size));
    bytes = bytes.subspan(size);
    if (section.pending.size() == kBlockBytes) flush_section(section);
  }
}

void ShardWriter::flush_section(Section& section) {
  if (section.pending.empty()) return;
  pipeline_.submit_task(
      [this, &section, content = std::exchange(section.pending, {})](std::monostate& /*scratch*/) mutable {
        return std::pair(&section, encode_block(std::move(content)));
      });
}

Bytes ShardWriter::encode_block(Bytes content) const {
  if (is_compressed_) compress_frame(std::exchange(content, {}), kCompressionLevel, content);
  return content;
}

}  // namespace dfamin
