#include "renumber/row_shuffle.h"

#include "automaton/row_codec.h"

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

void write_piece(std::uint32_t bucket, std::size_t row_count, const Bytes& encoded, ByteWriter& message) {
  message.write_value(PieceHeader{bucket, static_cast<StateId>(row_count)});
  message.write_array(encoded);
}

void write_rows(RowSetCodec& codec, std::uint32_t bucket, const RowSet& set,
                std::span<const std::uint32_t> indexes, ByteWriter& message) {
  for (const std::span<const std::uint32_t> piece : codec.split_into_pieces(indexes))
    write_piece(bucket, piece.size(), codec.encode_piece(set, piece), message);
}

std::size_t count_rows(const std::ranges::range auto& pieces) {
  std::size_t row_count = 0;
  for (const Piece& piece : pieces) row_count += piece.row_count;
  return row_count;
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

RowShuffle::RowShuffle(const Shard& shard) : shard_(shard), messages_(shard.rank_count) {}

ByteWriter& RowShuffle::get_message(std::uint64_t bucket, std::size_t bucket_count) {
  const std::uint64_t midpoint = ((2 * bucket + 1) << 31) / bucket_count;
  return messages_[shard_.placement.get_shares().find_owner(midpoint, 32)];
}

void RowShuffle::add_rows(const RowSet& set, std::span<const RowIndexes> buckets) {
  RowSetCodec codec = make_message_codec(shard_);
  for (std::size_t bucket = 0; bucket < buckets.size(); ++bucket)
    write_rows(codec, bucket, set, buckets[bucket], get_message(bucket, buckets.size()));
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
          is_permuted_piece(piece.encoded.bytes)) {
        selection.states.clear();
        for (const std::uint32_t row : rows) selection.states.push_back(set.states[row]);
        select_rows(packed.rows, rows, selection.rows, &set.rows);
        write_piece(bucket, rows.size(), encode_permuted_piece(selection, !shard_.profile.shares_memory),
                    get_message(bucket, buckets.size()));
        continue;
      }
      for (const std::uint32_t row : rows) {
        other_buckets[bucket].push_back(other_rows.get_row_count());
        other_rows.append_row(set, row);
      }
    }
  }
  add_rows(other_rows, other_buckets);
}

void RowShuffle::exchange_rows() {
  std::vector<Bytes> messages(shard_.rank_count);
  std::ranges::transform(messages_, messages.begin(), &ByteWriter::take_bytes);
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
    const std::size_t row_count = count_rows(pieces);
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
