#include "verify/kernels/striped_layout.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// A group has 2^9 stripes, so even the states of one group reach hundreds of ranks.
constexpr unsigned kStripesPerGroupBits = 9;
/// The first states are frequent targets, also if they are not parents. One group of them is striped for this
/// many ranks, but no more than one in as many groups.
constexpr std::size_t kRanksPerFirstGroup = 16;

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

StripedLayout::StripedLayout(const Shard& shard, const OutputLayout& layout, StateGroups hot_groups)
    : shard_(shard),
      layout_(layout),
      groups_(std::move(hot_groups)),
      stripe_bits_(std::max(groups_.bits, kStripesPerGroupBits) - kStripesPerGroupBits) {
  std::vector<bool>& is_striped = groups_.is_member;
  std::fill_n(is_striped.begin(),
              std::min(shard.rank_count + kRanksPerFirstGroup - 1, is_striped.size()) / kRanksPerFirstGroup,
              true);
  if (shares_arrays(shard)) is_striped.assign(is_striped.size(), false);

  const StateNumber state_count = layout.get_shape().state_count;
  std::size_t index = layout.get_local_count();
  for (StateNumber state = 0; state < state_count;) {
    if (!groups_.has_state(state)) {
      state = groups_.get_group_end(state);
      continue;
    }
    const auto [owner, end_state] = find_owner(state);
    if (owner == shard.rank) {
      stripes_.push_back(
          {to_id(state), narrow_cast(std::min(end_state, state_count) - state), LocalIndex(index)});
      index += stripes_.back().state_count;
    }
    state = end_state;
  }
  std::ranges::merge(stripes_, select_local_ranges(/*is_striped=*/false), std::back_inserter(ranges_), {},
                     &Chunk::first_state, &Chunk::first_state);
}

std::vector<Chunk> StripedLayout::select_local_ranges(bool is_striped) const {
  std::vector<Chunk> parts;
  for (Chunk range : layout_.get_ranges()) {
    while (range.state_count != 0) {
      const LocalCount count = narrow_cast(std::min<StateNumber>(
          range.state_count, groups_.get_group_end(range.first_state) - range.first_state));
      if (groups_.has_state(range.first_state) == is_striped)
        parts.push_back({range.first_state, count, range.first_index});
      range = {range.first_state + count, range.state_count - count, range.first_index.add_offset(count)};
    }
  }
  return parts;
}

Outbox<std::uint32_t> StripedLayout::copy_local_states(const LocalCertificate& certificate) const {
  Outbox<std::uint32_t> outbox(shard_.rank_count);
  RecordCursor cursor(certificate);
  for (const Chunk& range : select_local_ranges(/*is_striped=*/true)) {
    for (RowOffset row = 0; row < range.state_count; ++row) {
      const LocalCertificate::Origin* origin = &certificate.origins[range.first_index + row];
      const StripedState copy{range.first_state + row, origin->parent, origin->birth,
                              origin[1].first_record - origin->first_record};
      Buffer<std::uint32_t>& message = outbox[find_owner(copy.state).owner];
      append_words(message, std::as_bytes(std::span(&copy, 1)));
      if (copy.record_count != 0)
        append_words(message,
                     std::as_bytes(cursor.read_records(origin->first_record, origin[1].first_record)));
    }
  }
  return outbox;
}

LocalCertificate StripedLayout::append_stripes(LocalCertificate certificate) const {
  if (std::ranges::count(groups_.is_member, true) == 0) return certificate;
  Outbox<std::uint32_t> messages = copy_local_states(certificate);
  messages = exchange_records(shard_.communicator, messages).messages;
  std::vector<ByteReader> readers;
  for (const Buffer<std::uint32_t>& message : messages)
    readers.emplace_back(std::as_bytes(std::span(message)));

  Buffer<Record>& records = certificate.record_pieces.emplace_back().records;
  if (!stripes_.empty())
    certificate.origins.reserve(std::size_t{stripes_.back().first_index} + stripes_.back().state_count + 1);
  for (const Chunk& stripe : stripes_) {
    for (StateId state = stripe.first_state; state < stripe.first_state + stripe.state_count; ++state) {
      ByteReader& reader = readers[layout_.find_owner(state).owner];
      const auto copy = reader.read_value<StripedState>();
      if (copy.state != state)
        fail_check("a stripe has output state {}, expected {}", StateId{copy.state}, state);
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
