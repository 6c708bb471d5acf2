#include "verify/kernels/striped_layout.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// A chunk has 2^9 stripes, so even the states of one chunk reach hundreds of ranks.
constexpr unsigned kStripesPerChunkBits = 9;
/// Each rank gets this fraction of a chunk, and at most this fraction of the output is striped.
constexpr unsigned kStripedFractionBits = 3;

/// Its records follow it.
struct StripedState {
  PackedId state;
  PackedId parent;
  Birth birth;
  std::uint32_t record_count;
};

void append_words(Buffer<std::uint32_t>& words, ByteSpan bytes) {
  const std::size_t offset = words.size();
  words.resize(offset + bytes.size() / sizeof(std::uint32_t));
  std::ranges::copy(bytes, reinterpret_cast<std::byte*>(words.data() + offset));
}

}  // namespace

StripedLayout::StripedLayout(const Shard& shard, const OutputLayout& layout)
    : shard_(shard), layout_(layout),
      stripe_bits_(std::max(shard.chunk_bits, kStripesPerChunkBits) - kStripesPerChunkBits) {
  const StateNumber max_count =
      std::min(StateNumber{shard.rank_count} << shard.chunk_bits, layout.get_shape().state_count);
  end_state_ = shares_arrays(shard) ? 0 : max_count >> (kStripedFractionBits + stripe_bits_) << stripe_bits_;
  for (StateNumber stripe = shard.rank; stripe << stripe_bits_ < end_state_; stripe += shard.rank_count) {
    ranges_.push_back({to_id(stripe << stripe_bits_), 1U << stripe_bits_,
                       LocalIndex(layout.get_local_count() + striped_count_)});
    striped_count_ += ranges_.back().state_count;
  }
  for (const Chunk& range : layout.get_ranges()) {
    if (range.first_state + range.state_count <= end_state_) continue;
    const LocalCount skipped_count =
        narrow_cast(std::max<StateNumber>(end_state_, range.first_state) - range.first_state);
    ranges_.push_back({range.first_state + skipped_count, range.state_count - skipped_count,
                       range.first_index.add_offset(skipped_count)});
  }
}

Outbox<std::uint32_t> StripedLayout::copy_own_states(const LocalCertificate& certificate) const {
  Outbox<std::uint32_t> outbox(shard_.rank_count);
  RecordCursor cursor(certificate);
  for (const Chunk& range : layout_.get_ranges()) {
    for (RowOffset row = 0; row < range.state_count && range.first_state + row < end_state_; ++row) {
      const LocalCertificate::Origin* origin = &certificate.origins[range.first_index + row];
      const StripedState copy{range.first_state + row, origin->parent, origin->birth,
                              origin[1].first_record - origin->first_record};
      Buffer<std::uint32_t>& message = outbox[find_owner(copy.state).owner];
      append_words(message, std::as_bytes(std::span(&copy, 1)));
      if (copy.record_count != 0)
        append_words(message, std::as_bytes(cursor.read_records(origin->first_record, origin[1].first_record)));
    }
  }
  return outbox;
}

LocalCertificate StripedLayout::append_stripes(LocalCertificate certificate) const {
  if (end_state_ == 0) return certificate;
  Outbox<std::uint32_t> messages = copy_own_states(certificate);
  messages = exchange_records(shard_.communicator, messages).messages;
  std::vector<ByteReader> readers;
  for (const Buffer<std::uint32_t>& message : messages) readers.emplace_back(std::as_bytes(std::span(message)));

  Buffer<Record>& records = certificate.record_pieces.emplace_back().records;
  for (const Chunk& stripe : std::span(ranges_).first(striped_count_ >> stripe_bits_)) {
    for (StateId state = stripe.first_state; state < stripe.first_state + stripe.state_count; ++state) {
      ByteReader& reader = readers[layout_.find_owner(state).owner];
      const auto copy = reader.read_value<StripedState>();
      if (copy.state != state) fail_check("a stripe has output state {}, expected {}", StateId{copy.state}, state);
      for (std::uint32_t count = 0; count < copy.record_count; ++count)
        records.push_back(reader.read_value<Record>());
      certificate.origins.back().parent = copy.parent;
      certificate.origins.back().birth = copy.birth;
      certificate.origins.push_back(
          {kNoState, kRootBirth, narrow_cast(certificate.get_record_count() + records.size())});
    }
  }
  certificate.record_offsets.push_back(certificate.origins.back().first_record);
  return certificate;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
