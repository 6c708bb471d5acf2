#include "renumber/row_shuffle.h"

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
  // A piece that an uploader has sorted falls into few buckets, so it is sent at once. The rows of smaller
  // selections compress only together with those of other pieces.
  constexpr std::size_t kMinRowsPerSelection = 128;
  RowSetCodec codec = RowSetCodec::make_trusting(shard_.shape);
  RowSet rows(shard_.shape.symbol_count);
  std::vector<RowIndexes> waiting_buckets(splitters.get_bucket_count());
  for (; !pieces.empty(); pieces = pieces.subspan(1)) {
    const Piece& piece = pieces[0];
    const std::uint32_t first_row = narrow_cast(rows.get_row_count());
    if (first_row > 0) rows.reserve_rows(first_row + count_rows(pieces));
    rows.append_rows(codec.decode_piece(piece));
    const std::vector<RowIndexes> buckets = splitters.assign_buckets(rows, first_row);
    const std::size_t selection_count = buckets.size() - std::ranges::count_if(buckets, &RowIndexes::empty);
    if (is_permuted_piece(piece.encoded.bytes) && selection_count * kMinRowsPerSelection <= piece.row_count) {
      add_rows(rows, buckets);
      rows.truncate_rows(first_row);
      continue;
    }
    for (std::size_t bucket = 0; bucket < buckets.size(); ++bucket)
      waiting_buckets[bucket].append(buckets[bucket]);
  }
  add_rows(rows, waiting_buckets);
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
