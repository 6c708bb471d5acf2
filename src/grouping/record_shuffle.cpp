#include "grouping/record_shuffle.h"

#include <random>

#include "shard/segment_scan.h"

namespace dfamin::grouping {
namespace {

constexpr std::uint64_t kMaxExchangeBytes = 32 << 20;
constexpr std::uint64_t kMaxReadBytes = 16 << 20;
/// The storage returns at least a page for each.
constexpr std::size_t kMaxReadHeaderCount = 256;

class PieceRouter {
 public:
  PieceRouter(const Context& context, const IdRanges& ranges, PieceStore& store)
      : context_(context), ranges_(ranges), store_(store) {}

  /// The bytes that wait for other ranks.
  std::size_t get_size() const { return size_; }

  void add_piece(ByteSpan encoded) {
    const ShardPieceHeader header = read_piece_header(encoded);
    const Rank owner = ranges_.find_owner(header.first_source);
    if (owner == ranges_.find_owner(header.last_source)) return append_piece(owner, encoded);
    decode_shard_piece(encoded, context_.shape.symbol_count, decoded_);
    ranges_.visit_owners(decoded_.sources, [&](Rank rank, std::size_t first, std::size_t end) {
      slice_piece(decoded_, first, end, slice_);
      append_piece(rank, encode_shard_piece(slice_));
    });
  }

  std::vector<Bytes> take_messages() {
    std::vector<Bytes> messages(writers_.size());
    std::ranges::transform(writers_, messages.begin(), &ByteWriter::take_bytes);
    size_ = 0;
    return messages;
  }

 private:
  void append_piece(Rank rank, ByteSpan encoded) {
    if (rank == context_.rank) return store_.add_piece(encoded);
    writers_[rank].write_array(encoded);
    size_ += encoded.size();
  }

  const Context& context_;
  const IdRanges& ranges_;
  PieceStore& store_;
  std::vector<ByteWriter> writers_{context_.rank_count};
  std::size_t size_ = 0;
  ShardPiece decoded_;
  ShardPiece slice_;
};

/// Collective. Gives each piece to a random one of the ranks that may own some of its sources.
Buffer<SegmentRange> assign_readers(const Context& context, const IdRanges& ranges,
                                    std::span<const RemotePiece> pieces) {
  std::mt19937_64 random(context.rank);
  Outbox<SegmentRange> outbox(context.rank_count);
  for (const auto& [header, range] : pieces) {
    const Rank first = ranges.find_owner(header.first_source);
    const Rank last = std::max(first, ranges.find_owner(header.last_source));
    outbox[first + random() % (last - first + 1)].push_back(range);
  }
  Buffer<SegmentRange> assigned =
      concatenate_messages(exchange_records(context.communicator, outbox).messages);
  // If the files are alike, all ranks would otherwise send to the same few at a time.
  std::ranges::shuffle(assigned, random);
  return assigned;
}

}  // namespace

Buffer<RemotePiece> read_piece_headers(const Context& context, const Dataset& segments) {
  context.report_step({"sampling records"});
  const std::vector<PieceLocation> locations =
      read_piece_locations(context.store, assign_segments(context, segments));
  Buffer<RemotePiece> pieces;
  for (std::size_t first = 0; first < locations.size(); first += kMaxReadHeaderCount) {
    const auto batch =
        std::span(locations).subspan(first, std::min(kMaxReadHeaderCount, locations.size() - first));
    std::vector<SegmentRange> heads;
    for (const PieceLocation& piece : batch)
      heads.push_back(
          {piece.range.segment, piece.range.offset, std::min(piece.range.size, sizeof(ShardPieceHeader))});
    for (auto piece = batch.begin(); const SharedBytes& head : context.store.read_ranges(heads)) {
      const RemotePiece remote{read_piece_header(head.bytes), (piece++)->range};
      if (remote.header.record_count > 0) pieces.push_back(remote);
    }
  }
  return pieces;
}

std::vector<StoredPiece> shuffle_records(const Context& context, const IdRanges& ranges,
                                         std::span<const RemotePiece> pieces) {
  const Buffer<SegmentRange> assigned = assign_readers(context, ranges, pieces);
  const std::uint64_t exchange_bytes = std::min(context.batch_bytes / 4, kMaxExchangeBytes);
  PieceStore store(context.memory);
  PieceRouter router(context, ranges, store);
  for (std::size_t index = 0;;) {
    do {
      context.report_step({"shuffling records", index, assigned.size()});
      const std::size_t first = index;
      for (std::uint64_t size = 0; index < assigned.size() && size <= std::min(exchange_bytes, kMaxReadBytes);
           ++index)
        size += assigned[index].size;
      for (const SharedBytes& encoded :
           context.store.read_ranges(std::span(assigned).subspan(first, index - first)))
        router.add_piece(encoded.bytes);
    } while (index < assigned.size() && router.get_size() <= exchange_bytes / 2);
    Delivery<std::byte> delivery = context.communicator.exchange_bytes(
        router.take_messages(), 0, {.summary = {assigned.size() - index}});
    for (Bytes& message : delivery.messages) {
      for (ByteReader reader(message); !reader.get_remaining().empty();)
        store.add_piece(reader.read_bytes(reader.read_value<std::uint64_t>()));
      message = {};
    }
    if (sum_summaries(delivery.summaries, 0) == 0) return store.take_pieces();
  }
}

}  // namespace dfamin::grouping
