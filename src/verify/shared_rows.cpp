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
    for (const StateId output_state : state_map.subspan(chunk.first_index, chunk.state_count)) {
      if (output_state < first_own_state) output_states.push_back(output_state);
    }
  }
  return output_states;
}

}  // namespace

void check_equal_rows(StateId output_state, RowView left, RowView right) {
  if (left.label != right.label) {
    fail_check("output state {} and its members have the different labels {} and {}", output_state,
               std::min(left.label, right.label), std::max(left.label, right.label));
  }
  if (std::memcmp(left.targets.data(), right.targets.data(), left.targets.size_bytes()) == 0) return;
  const auto [left_target, right_target] = std::ranges::mismatch(left.targets, right.targets);
  fail_check("on symbol {}, output state {} and its members lead to the different output states {} and {}",
             left_target - left.targets.begin(), output_state, std::min(*left_target, *right_target),
             std::max(*left_target, *right_target));
}

SharedRows::SharedRows(const Context& context, std::span<const StateId> state_map)
    : shard_(context.shard),
      numbering_(context.numbering),
      kept_indexes_(numbering_.get_representatives().size(), kNoState),
      kept_rows_{shard_.shape.symbol_count},
      member_rows_{shard_.shape.symbol_count},
      unsent_members_(shard_.rank_count),
      message_rows_{shard_.shape.symbol_count} {
  RequestPlan plan = plan_output_requests(shard_, numbering_, list_shared_states(context, state_map));
  for (const Buffer<LocalIndex>& message : exchange_records(shard_.communicator, plan.requests).messages) {
    for (const LocalIndex index : message) kept_indexes_[index] = 0;
  }
  std::size_t row_count = 0;
  for (StateId& index : kept_indexes_) {
    if (index != kNoState) index = row_count++;
  }
  kept_rows_.labels.resize(row_count);
  kept_rows_.targets.resize(row_count * kept_rows_.symbol_count);
}

bool SharedRows::has_shared_row(const Chunk& range) const {
  return std::ranges::any_of(std::span(kept_indexes_).subspan(range.first_index, range.state_count),
                             [](StateId index) { return index != kNoState; });
}

void SharedRows::keep_rows(const Chunk& range, const DenseRows& rows) {
  for (StateId row = 0; row < range.state_count; ++row) {
    const StateId index = kept_indexes_[range.first_index + row];
    if (index == kNoState) continue;
    kept_rows_.labels[index] = rows.labels[row];
    std::copy_n(rows.get_row(row).data(), rows.symbol_count, kept_rows_.get_row(index).data());
  }
}

void SharedRows::check_local_members(const DenseRows& rows) {
  constexpr std::size_t kPrefetchRowCount = 8;
  constexpr std::size_t kTargetsPerCacheLine = 64 / sizeof(StateId);
  for (std::size_t index = 0; index < local_members_.size(); ++index) {
    const StateId later_row =
        local_members_[std::min(index + kPrefetchRowCount, local_members_.size() - 1)].kept_row;
    __builtin_prefetch(&kept_rows_.labels[later_row]);
    for (std::size_t symbol = 0; symbol < std::min(rows.symbol_count, kSymbolsPerMask);
         symbol += kTargetsPerCacheLine) {
      __builtin_prefetch(&kept_rows_.get_row(later_row)[symbol]);
    }
    const LocalMember member = local_members_[index];
    check_equal_rows(member.output_state, {rows, member.row}, {kept_rows_, member.kept_row});
  }
  local_members_.clear();
}

void SharedRows::add_remote_member(Rank owner, StateId output_state, const DenseRows& rows,
                                   std::uint32_t row) {
  const auto [entry, is_new] = member_indexes_.try_emplace(output_state, member_rows_.get_row_count());
  if (is_new) {
    unsent_members_[owner].push_back({output_state, entry->second});
    member_rows_.labels.push_back(rows.labels[row]);
    member_rows_.targets.append(rows.get_row(row));
  } else {
    check_equal_rows(output_state, {rows, row}, {member_rows_, entry->second});
  }
}

void SharedRows::add_members(const DenseRows& rows, std::span<const StateId> output_states,
                             StateId end_state) {
  for (std::uint32_t row = 0; row < output_states.size(); ++row) {
    if (output_states[row] >= end_state) continue;
    const StateLocation owner = numbering_.locate_state(output_states[row]);
    if (owner.rank == shard_.rank) {
      local_members_.push_back({output_states[row], row, kept_indexes_[owner.index]});
    } else {
      add_remote_member(owner.rank, output_states[row], rows, row);
    }
  }
  check_local_members(rows);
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
  writer.write_array(encode_records(std::as_bytes(std::span(output_states)), 1));
  if (shard_.store.is_remote()) {
    pack_rows(message_rows_, packed_rows_);
    writer.write_array(encode_rows(packed_rows_, /*compress=*/true));
  } else {
    writer.write_array(message_rows_.labels);
    writer.write_array(message_rows_.targets);
  }
}

void SharedRows::check_received_members(ByteReader& reader) {
  const auto output_states = decode_records(reader.read_array<Bytes>()).reinterpret_as<StateId>();
  if (shard_.store.is_remote()) {
    decode_rows(reader.read_array<Bytes>(), message_rows_.symbol_count, packed_rows_);
    unpack_rows(packed_rows_, message_rows_);
  } else {
    message_rows_.labels = reader.read_array<Buffer<Label>>();
    message_rows_.targets = reader.read_array<Buffer<StateId>>();
  }
  add_members(message_rows_, output_states, kNoState);
}

void SharedRows::exchange_members() {
  std::vector<Bytes> messages;
  for (const std::span<UnsentMember> members :
       std::exchange(unsent_members_, Outbox<UnsentMember>(shard_.rank_count))) {
    if (shard_.store.is_remote()) std::ranges::sort(members, {}, &UnsentMember::output_state);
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
