#include "renumber/row_shuffle.h"

#include "rows/row_codec.h"
#include "rows/row_selection.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {
namespace {

/// A message is a sequence of these headers, each followed by the array of the bytes of a permuted piece.
struct PieceHeader {
  std::uint32_t bucket;
  LocalCount row_count;
};

RowSetCodec make_message_codec(const Shard& shard) {
  return RowSetCodec(shard.shape, /*compress=*/!shard.profile.shares_memory);
}

void write_piece(std::uint32_t bucket, std::size_t row_count, const Bytes& encoded, ByteWriter& message) {
  message.write_value(PieceHeader{bucket, narrow_cast(row_count)});
  message.write_array(encoded);
}

void write_rows(RowSetCodec& codec, std::uint32_t bucket, const RowSet& set,
                std::span<const std::uint32_t> indexes, ByteWriter& message) {
  for (const std::span<const std::uint32_t> piece : codec.split_into_pieces(indexes))
    write_piece(bucket, piece.size(), codec.encode_piece(set, piece), message);
}

std::size_t count_rows(std::span<const Piece> pieces) {
  std::size_t row_count = 0;
  for (const Piece& piece : pieces) row_count += piece.row_count;
  return row_count;
}

}  // namespace

RowShuffle::RowShuffle(const Shard& shard, Buffer<Rank> bucket_ranks)
    : shard_(shard), bucket_ranks_(std::move(bucket_ranks)), messages_(shard.rank_count) {}

void RowShuffle::add_rows(const RowSet& set, std::span<const RowIndexes> buckets) {
  RowSetCodec codec = make_message_codec(shard_);
  for (std::size_t bucket = 0; bucket < buckets.size(); ++bucket)
    write_rows(codec, narrow_cast(bucket), set, buckets[bucket], messages_[bucket_ranks_[bucket]]);
}

void RowShuffle::add_pieces(std::span<const Piece> pieces, const Splitters& splitters) {
  // A piece that an uploader has sorted falls into few buckets, and most rows keep their patches there. The
  // rows of smaller selections compress only together with those of other pieces.
  constexpr std::size_t kMaxSelectionsPerPiece = 32;
  RowSetCodec codec(shard_.shape);
  PackedRowSet selection;
  RowSet other_rows(shard_.shape.symbol_count);
  std::vector<RowIndexes> other_buckets(splitters.get_bucket_count());
  // Only the pages that are used become resident.
  other_rows.reserve_rows(count_rows(pieces));
  for (const Piece& piece : pieces) {
    const PackedRowSet& packed = codec.decode_piece(piece);
    const RowSet& set = codec.unpack_piece(packed);
    const std::vector<RowIndexes> buckets = splitters.assign_buckets(set);
    for (std::size_t bucket = 0; bucket < buckets.size(); ++bucket) {
      const RowIndexes& rows = buckets[bucket];
      if (rows.size() > codec.get_max_row_count() / kMaxSelectionsPerPiece &&
          is_permuted_piece(piece.encoded.bytes) && compose_rows(packed.rows, rows, selection.rows)) {
        selection.states.clear();
        for (const std::uint32_t row : rows) selection.states.push_back(set.states[row]);
        write_piece(narrow_cast(bucket), rows.size(),
                    encode_permuted_piece(selection, !shard_.profile.shares_memory),
                    messages_[bucket_ranks_[bucket]]);
        continue;
      }
      for (const std::uint32_t row : rows) {
        other_buckets[bucket].push_back(narrow_cast(other_rows.get_row_count()));
        other_rows.append_row(set, row);
      }
    }
  }
  add_rows(other_rows, other_buckets);
}

bool RowShuffle::exchange_rows(bool has_more) {
  std::vector<Bytes> messages(shard_.rank_count);
  std::ranges::transform(messages_, messages.begin(), &ByteWriter::take_bytes);
  Delivery<std::byte> delivery = shard_.communicator.exchange_bytes(std::move(messages), /*word_count=*/0,
                                                                    {.summary = {has_more ? 1U : 0U}});
  for (Bytes& message : delivery.messages) {
    for (ByteReader reader(message); !reader.get_remaining().empty();) {
      const auto header = reader.read_value<PieceHeader>();
      PieceQueue& bucket = buckets_.try_emplace(header.bucket, space_).first->second;
      bucket.append_piece(header.row_count, reader.read_bytes(reader.read_value<std::uint64_t>()));
      row_count_ += header.row_count;
    }
    message = {};
  }
  return sum_summaries(delivery.summaries, 0) != 0;
}

void RowShuffle::drain_buckets(absl::FunctionRef<void(const PieceQueue&)> visit) {
  for (; !buckets_.empty(); buckets_.erase(buckets_.begin())) visit(buckets_.begin()->second);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
