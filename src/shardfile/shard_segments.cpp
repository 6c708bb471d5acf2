#include "shardfile/shard_segments.h"

#include "base/ordered_pipeline.h"
#include "shardfile/keyed_hash.h"
#include "shardfile/piece_builder.h"
#include "shardfile/record_stream.h"

namespace dfamin {
namespace {

/// The records that are sorted together. Each doubling saves a bit for each record of a shuffled file.
constexpr std::size_t kWindowRecordCount = 1 << 21;
/// One thread reads about as fast as these encode. Each holds up to three windows.
constexpr unsigned kMaxThreadCount = 4;
/// Bounds the work of one request, and of one task of a rank.
constexpr std::uint64_t kMaxSegmentRecordCount = 1 << 24;

struct EncodedWindow {
  Buffer<TransitionRecord> records;  ///< Returned for their memory.
  std::vector<Bytes> pieces;
  std::uint64_t duplicate_checksum = 0;
  IdSketch ids;
};

EncodedWindow encode_window(PieceBuilder& builder, Buffer<TransitionRecord> records) {
  EncodedWindow window;
  DuplicateCheck duplicates;
  builder.build_pieces(records, duplicates, [&](const ShardPiece& piece) {
    duplicates.add_piece(piece);
    window.pieces.push_back(encode_shard_piece(piece));
    window.ids.add_ids(piece.sources);
    if (!piece.has_matches()) window.ids.add_ids(piece.targets);
  });
  window.duplicate_checksum = duplicates.get_checksum();
  window.records = std::move(records);
  return window;
}

class SegmentEncoder {
 public:
  SegmentEncoder(unsigned thread_count, ShardSums& sums, const std::function<void(ShardSegment)>& consume)
      : sums_(sums),
        consume_(consume),
        pipeline_(std::min(thread_count, kMaxThreadCount),
                  [this](EncodedWindow window) { add_window(std::move(window)); }) {}

  void add_block(const RecordBlock& block) {
    if (std::exchange(has_matches_, !block.matches.empty()) != has_matches_) flush_window();
    const std::size_t offset = window_.size();
    // Growing by steps would touch twice the memory.
    if (offset > 0 && window_.capacity() < kWindowRecordCount)
      window_.reserve(kWindowRecordCount + kWindowRecordCount / 8);
    for (const MatchRecord& match : block.matches)
      window_.push_back({match.state_id, kMatchSymbol, match.rule_id});
    window_.append(block.transitions);
    sums_.checksum += checksum_records(std::span(window_).subspan(offset));
    if (window_.size() >= kWindowRecordCount) flush_window();
  }

  void finish_file() {
    flush_window();
    pipeline_.drain_results();
    if (piece_count_ == 0) builder_.add_piece(piece_count_++, 1, encode_shard_piece({}));
    flush_segment();
  }

 private:
  void flush_window() {
    if (window_.empty()) return;
    pipeline_.submit_task([records = std::exchange(window_, {})](PieceBuilder& builder) mutable {
      return encode_window(builder, std::move(records));
    });
  }

  void add_window(EncodedWindow window) {
    sums_.checksum -= window.duplicate_checksum;
    sums_.ids += window.ids;
    for (const Bytes& piece : window.pieces) {
      if (builder_.is_full(piece.size()) || record_count_ >= kMaxSegmentRecordCount) flush_segment();
      builder_.add_piece(piece_count_++, 1, piece);
    }
    record_count_ += window.records.size();
    window_ = std::move(window.records);
    window_.clear();
  }

  void flush_segment() {
    const DatasetSegment extent = builder_.get_extent();
    consume_(
        {{extent.first_state, extent.piece_count}, std::exchange(record_count_, 0), builder_.take_segment()});
  }

  ShardSums& sums_;
  const std::function<void(ShardSegment)>& consume_;
  Buffer<TransitionRecord> window_;
  bool has_matches_ = false;
  SegmentBuilder builder_;
  std::uint64_t piece_count_ = 0;
  std::uint64_t record_count_ = 0;  ///< Since the last segment.
  OrderedPipeline<PieceBuilder, EncodedWindow> pipeline_;
};

}  // namespace

ShardSums read_shard_segments(const ShardFile& shard, const RowHashKey& key, unsigned thread_count,
                              const std::function<void(ShardSegment)>& consume) {
  ShardSums sums;
  KeyedHash hash(key);
  SegmentEncoder encoder(thread_count, sums, consume);
  // With one thread, the blocks are in the order of the file.
  const ScanOptions options{.needs_digest = true,
                            .hash_bytes = [&](ByteSpan bytes) { hash.add_bytes(bytes); }};
  sums.digest_share = scan_records({&shard, 1}, options, [&] {
    return [&](const RecordBlock& block) {
      if (consume) encoder.add_block(block);
    };
  });
  sums.hash = hash.take_hash();
  if (consume) encoder.finish_file();
  return sums;
}

ValidShardSegment validate_shard_segment(ByteSpan content, std::uint32_t symbol_count) {
  const std::vector<Piece> pieces = parse_segment({.bytes = content});
  if (pieces.empty()) throw CorruptDataError("segment has no piece");
  ValidShardSegment valid{{pieces[0].first_state}};
  ShardPiece decoded;
  for (const Piece& piece : pieces) {
    if (piece.first_state != valid.pieces.get_end_state() || piece.row_count != 1)
      throw CorruptDataError("segment has pieces that are not numbered consecutively");
    if (valid.record_count > 2 * kMaxSegmentRecordCount)
      throw CorruptDataError("segment has too many records");
    decode_shard_piece(piece.encoded.bytes, symbol_count, decoded);
    ++valid.pieces.row_count;
    valid.record_count += decoded.codes.size();
    valid.entry_count += decoded.has_matches() ? 0 : decoded.symbols.size();
    valid.checksum += checksum_piece(decoded);
  }
  return valid;
}

}  // namespace dfamin
