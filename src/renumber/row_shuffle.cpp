#include "renumber/row_shuffle.h"

namespace dfamin::renumber {
namespace {

/// A message is a sequence of these headers, each followed by the array of the bytes of a permuted piece.
struct PieceHeader {
  std::uint32_t bucket;
  StateId row_count;
};

RowSetCodec make_message_codec(const Shard& shard) {
  return RowSetCodec(shard.shape, /*compress=*/!shard.profile.shares_memory);
}

void write_rows(RowSetCodec& codec, std::uint32_t bucket, const RowSet& set,
                std::span<const std::uint32_t> indexes, ByteWriter& message) {
  for (const std::span<const std::uint32_t> piece : codec.split_into_pieces(indexes)) {
    message.write_value(PieceHeader{bucket, static_cast<StateId>(piece.size())});
    message.write_array(codec.encode_piece(set, piece));
  }
}

void visit_message(ByteSpan message, absl::FunctionRef<void(std::uint32_t bucket, const Piece&)> visit) {
  for (ByteReader reader(message); !reader.get_remaining().empty();) {
    const auto header = reader.read_value<PieceHeader>();
    visit(header.bucket, {0, header.row_count, share_bytes(reader.read_array<Bytes>())});
  }
}

}  // namespace

Splitters choose_splitters(const Shard& shard, const RowSet& sample, const std::optional<RowOrder>& order,
                           std::size_t bucket_count) {
  RowSetCodec codec = make_message_codec(shard);
  const auto encode_message = [&](const RowSet& set) {
    ByteWriter message;
    write_rows(codec, 0, set, list_numbers(0, set.get_row_count()), message);
    return message.take_bytes();
  };
  const auto decode_messages = [&](std::span<const Bytes> messages) {
    RowSet set(shard.shape.symbol_count);
    for (const Bytes& message : messages) {
      visit_message(message, [&](std::uint32_t /*bucket*/, const Piece& piece) {
        set.append_rows(codec.unpack_piece(piece));
      });
    }
    return set;
  };
  const RowSet rows = decode_messages(shard.communicator.gather_bytes(encode_message(sample)));
  Splitters splitters{RowOrder(), RowSet()};
  if (shard.rank == 0)
    splitters =
        Splitters::divide_sample(order ? *order : RowOrder::fit_sample(rows.rows), rows, bucket_count);
  return {order ? *order : RowOrder(broadcast_records(shard.communicator, splitters.order.get_symbols())),
          decode_messages(std::array{shard.communicator.broadcast_bytes(encode_message(splitters.bounds))})};
}

void RowShuffle::exchange_rows(const RowSet& set, std::span<const RowIndexes> buckets) {
  RowSetCodec codec = make_message_codec(shard_);
  std::vector<ByteWriter> writers(shard_.rank_count);
  for (std::uint64_t bucket = 0; bucket < buckets.size(); ++bucket) {
    const std::uint64_t midpoint = ((2 * bucket + 1) << 31) / buckets.size();
    write_rows(codec, bucket, set, buckets[bucket],
               writers[shard_.placement.get_shares().find_owner(midpoint, 32)]);
  }
  std::vector<Bytes> messages(shard_.rank_count);
  std::ranges::transform(writers, messages.begin(), &ByteWriter::take_bytes);
  messages = shard_.communicator.exchange_bytes(std::move(messages), /*word_count=*/0, {}).messages;
  for (Bytes& message : messages) {
    visit_message(std::exchange(message, {}), [&](std::uint32_t bucket, const Piece& piece) {
      LoadedPiece& loaded = bucket_pieces_[bucket].emplace_back(piece);
      byte_count_ += piece.encoded.bytes.size();
      if (byte_count_ > shard_.memory.budget_bytes / 4) loaded.spill_bytes(scratch_writer_);
      row_count_ += piece.row_count;
    });
  }
}

void RowShuffle::sort_buckets(const RowOrder& order, BucketVisitor visit) {
  RowSetCodec codec(shard_.shape);
  RowSet set(shard_.shape.symbol_count);
  for (auto& [bucket, pieces] : std::exchange(bucket_pieces_, {})) {
    std::size_t row_count = 0;
    for (const Piece& piece : pieces) row_count += piece.row_count;
    // Growing the buffers in place would copy them.
    if (row_count > set.states.capacity()) set = RowSet(shard_.shape.symbol_count);
    set.clear_rows();
    set.reserve_rows(row_count);
    for (LoadedPiece& piece : std::exchange(pieces, {})) {
      if (piece.spilled) piece.encoded = share_bytes(piece.spilled->read_bytes());
      set.append_rows(codec.unpack_piece(piece));
      piece.encoded = {};
    }
    visit(set, order.sort_rows(set));
  }
}

}  // namespace dfamin::renumber
