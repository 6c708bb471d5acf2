#include "verify/shared_rows.h"

#include "automaton/row_codec.h"
#include "base/record_codec.h"
#include "verify/failure_propagation.h"
#include "verify/request_plan.h"

namespace dfamin::verify {
namespace {

constexpr std::size_t kMaxPackedRowCount = std::size_t{1} << kMaxChunkBits;
/// Sent members are retained across batches, up to one per this many local states.
constexpr std::size_t kStatesPerRetainedMember = 8;

/// Returns the output state of each local state whose representative is in another chunk.
Buffer<StateId> list_shared_states(const Context& context, std::span<const StateId> state_map) {
  Buffer<StateId> output_states;
  for (std::size_t index = 0; index < context.shard.chunks.size(); ++index) {
    const Chunk& chunk = context.shard.chunks[index];
    const StateId first_own_state = context.numbering.get_ranges()[index].first_state;
    std::size_t count = output_states.size();
    output_states.resize(count + chunk.state_count);
    for (const StateId output_state : state_map.subspan(chunk.first_index, chunk.state_count)) {
      output_states[count] = output_state;
      count += static_cast<std::size_t>(output_state < first_own_state);
    }
    output_states.resize(count);
  }
  return output_states;
}

bool is_slot(StateId slot) { return slot != kNoState; }

}  // namespace

SharedRows::SharedRows(const Context& context, std::span<const StateId> state_map)
    : context_(context),
      shard_(context.shard),
      numbering_(context.numbering),
      slots_(make_output_array<StateId>(context)),
      member_rows_{shard_.shape.symbol_count},
      unsent_members_(shard_.rank_count),
      message_rows_{shard_.shape.symbol_count} {
  mark_shared_states(list_shared_states(context, state_map));
  StateId slot_count = 0;
  for (const Chunk& range : numbering_.get_ranges())
    slot_count += std::ranges::count(slots_.select_range(range), 0U);
  table_ = RowTable(context, slot_count);
  StateId next_slot = table_.get_first_slot();
  for (const Chunk& range : numbering_.get_ranges()) {
    for (StateId& slot : slots_.select_range(range)) next_slot += std::exchange(slot, slot | next_slot) + 1;
  }
}

/// Collective. Sets the element of `slots_` to 0 for the `output_states` of any rank, and to kNoState
/// otherwise.
void SharedRows::mark_shared_states(std::span<const StateId> output_states) {
  for (const Chunk& range : numbering_.get_ranges()) std::ranges::fill(slots_.select_range(range), kNoState);
  const std::span<StateId> slots = slots_.get_values();
  if (context_.is_shared) {
    exchange_summaries(shard_.communicator, {});
    for (const StateId state : output_states) {
      // Repeated stores would make the ranks contend for the cache line of a huge block.
      if (load_relaxed(slots[state]) != 0) store_relaxed(slots[state], 0);
    }
    exchange_summaries(shard_.communicator, {});
    return;
  }
  Outbox<LocalIndex> requests = plan_output_requests(shard_, numbering_, output_states).make_requests();
  for (const Buffer<LocalIndex>& message : exchange_records(shard_.communicator, requests).messages) {
    for (const LocalIndex index : message) slots[index] = 0;
  }
}

bool SharedRows::has_shared_row(const Chunk& range) const {
  return std::ranges::any_of(slots_.select_range(range), is_slot);
}

void SharedRows::add_output_rows(const Chunk& range, const OutputPiece& rows) {
  const std::span<const StateId> slots = slots_.select_range(range);
  additions_.resize(slots.size());
  RowTable::Addition* end = additions_.data();
  for (StateId row = 0; row < slots.size(); ++row) {
    const StateId slot = slots[row];
    end->output_state = range.first_state + row;
    end->slot = slot;
    end += static_cast<int>(is_slot(slot));
  }
  const std::span additions(additions_.data(), end);
  for (RowTable::Addition& addition : additions) {
    addition.label = rows.get_label(addition.output_state);
    addition.targets = rows.get_targets(addition.output_state).data();
  }
  table_.add_rows(additions);
}

void SharedRows::add_remote_member(Rank owner, StateId output_state, const DenseRows& rows,
                                   std::uint32_t row) {
  const auto [entry, is_new] = member_indexes_.try_emplace(output_state, member_rows_.get_row_count());
  if (is_new) {
    unsent_members_[owner].push_back({output_state, entry->second});
    member_rows_.labels.push_back(rows.labels[row]);
    member_rows_.targets.append(rows.get_row(row));
  } else {
    check_equal_rows(output_state, view_row(rows, row), view_row(member_rows_, entry->second));
  }
}

void SharedRows::add_members(const DenseRows& rows, std::span<const StateId> output_states,
                             StateId end_state) {
  additions_.resize(output_states.size());
  RowTable::Addition* end = additions_.data();
  for (std::uint32_t row = 0; row < output_states.size(); ++row) {
    const StateId state = output_states[row];
    if (context_.is_shared || state >= end_state) {
      *end = {state, state, rows.labels[row], rows.get_row(row).data()};
      end += static_cast<int>(state < end_state);
    } else if (const StateLocation owner = numbering_.locate_state(state); owner.rank == shard_.rank) {
      *end++ = {state, owner.index, rows.labels[row], rows.get_row(row).data()};
    } else {
      add_remote_member(owner.rank, state, rows, row);
    }
  }
  // In a loop of their own, the cache misses of these lookups overlap.
  const std::span additions(additions_.data(), end);
  const std::span<const StateId> slots = slots_.get_values();
  for (RowTable::Addition& addition : additions) addition.slot = slots[addition.slot];
  table_.add_rows(additions);
}

void SharedRows::write_members(std::span<const UnsentMember> members, ByteWriter& writer) {
  Buffer<StateId> output_states;
  message_rows_.labels.clear();
  message_rows_.targets.clear();
  for (const UnsentMember& member : members) {
    output_states.push_back(member.output_state);
    message_rows_.labels.push_back(member_rows_.labels[member.row]);
    message_rows_.targets.append(member_rows_.get_row(member.row));
  }
  writer.write_array(encode_records(output_states));
  pack_rows(message_rows_, packed_rows_);
  writer.write_array(encode_rows(packed_rows_, /*compress=*/true));
}

void SharedRows::check_received_members(ByteReader& reader) {
  const auto output_states = decode_records(reader.read_array<Bytes>()).reinterpret_as<StateId>();
  decode_rows(reader.read_array<Bytes>(), message_rows_.symbol_count, packed_rows_);
  unpack_rows(packed_rows_, message_rows_);
  add_members(message_rows_, output_states, kNoState);
}

void SharedRows::exchange_members() {
  std::vector<Bytes> messages;
  for (const std::span<UnsentMember> members :
       std::exchange(unsent_members_, Outbox<UnsentMember>(shard_.rank_count))) {
    std::ranges::sort(members, {}, &UnsentMember::output_state);
    ByteWriter writer;
    for (std::size_t first = 0; first < members.size(); first += kMaxPackedRowCount) {
      write_members(members.subspan(first, std::min(kMaxPackedRowCount, members.size() - first)), writer);
    }
    messages.push_back(writer.take_bytes());
  }
  if (member_rows_.get_row_count() > shard_.local_state_count / kStatesPerRetainedMember) {
    member_indexes_.clear();
    member_rows_.labels.clear();
    member_rows_.targets.clear();
  }
  for (const Bytes& message : shard_.communicator.exchange_bytes(std::move(messages), 0, {}).messages) {
    for (ByteReader reader(message); !reader.get_remaining().empty();) check_received_members(reader);
  }
}

}  // namespace dfamin::verify
