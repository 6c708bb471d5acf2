#include "verify/kernels/member_rows.h"

#include <thread>

#include "automaton/digest.h"
#include "automaton/row_codec.h"
#include "base/record_codec.h"
#include "verify/kernels/expanded_rows.h"

namespace dfamin::verify {
namespace {

enum SlotStatus : std::uint32_t { kEmpty, kFilling, kFull };

constexpr std::size_t kMaxPackedRowCount = std::size_t{1} << kMaxChunkBits;
/// Sent members are retained across batches, up to one per this many local states.
constexpr std::size_t kStatesPerRetainedMember = 8;

constexpr std::size_t kPrefetchRowCount = 8;

/// The processor's own prefetcher takes over in longer rows.
void prefetch_row(std::span<const std::uint32_t> words) {
  constexpr std::size_t kWordsPerCacheLine = 16;
  for (std::size_t word = 0; word < std::min(words.size(), 5 * kWordsPerCacheLine);
       word += kWordsPerCacheLine)
    __builtin_prefetch(&words[word]);
}

/// Returns the output state of each local state whose representative is in another chunk.
Buffer<StateId> list_distant_members(const Context& context, std::span<const StateId> state_map) {
  Buffer<StateId> output_states;
  for (std::size_t index = 0; index < context.shard.chunks.size(); ++index) {
    const Chunk& chunk = context.shard.chunks[index];
    const StateId first_own_state = context.layout.get_ranges()[index].first_state;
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

}  // namespace

MemberTable::MemberTable(const Context& context, std::span<const StateId> state_map, CompareRows compare_rows)
    : context_(context),
      compare_rows_(compare_rows),
      row_size_(1 + context.shard.shape.symbol_count),
      slots_(context),
      unsent_members_(context.shard.rank_count) {
  const std::vector<Chunk>& ranges = context.layout.get_ranges();
  for (const Chunk& range : ranges) std::ranges::fill(slots_.select_range(range), kNoState);
  slots_.synchronize_ranks();
  const Buffer<StateId> states = list_distant_members(context, state_map);
  slots_.lower_values(states, Buffer<StateId>(states.size(), 0));
  slots_.synchronize_ranks();

  StateId own_count = 0;
  for (const Chunk& range : ranges) own_count += std::ranges::count(slots_.select_range(range), 0U);
  StateId next_slot = 0;
  std::size_t slot_count = own_count;
  if (slots_.is_shared()) {
    const std::vector<Summary> counts = exchange_summaries(context.shard.communicator, {own_count});
    next_slot = sum_summaries(std::span(counts).first(context.shard.rank), 0);
    slot_count = sum_summaries(counts, 0);
  }
  table_ = allocate_shared_array<std::uint32_t>(context.shard, slot_count * (1 + row_size_));
  for (std::size_t slot = next_slot; slot < next_slot + own_count; ++slot)
    (*table_)[slot * (1 + row_size_)] = kEmpty;
  // kNoState keeps its value, and adds 0.
  for (const Chunk& range : ranges) {
    for (StateId& slot : slots_.select_range(range)) next_slot += std::exchange(slot, slot | next_slot) + 1;
  }
}

void MemberTable::add_to_slots(std::span<const MemberRow> rows, std::span<const StateId> slots) {
  const auto get_entry = [&](std::size_t index) { return &(*table_)[slots[index] * (1 + row_size_)]; };
  for (std::size_t index = 0; index < rows.size(); ++index) {
    prefetch_row({get_entry(std::min(index + kPrefetchRowCount, rows.size() - 1)), 1 + row_size_});
    std::uint32_t* entry = get_entry(index);
    const std::atomic_ref status(entry[0]);
    std::uint32_t seen = status.load(std::memory_order_relaxed);
    if (seen == kEmpty && status.compare_exchange_strong(seen, kFilling)) {
      std::copy_n(rows[index].words, row_size_, entry + 1);
      status.store(kFull, std::memory_order_release);
      continue;
    }
    while (status.load(std::memory_order_acquire) != kFull) std::this_thread::yield();
    compare_rows_(rows[index], {entry + 1, row_size_});
  }
}

void MemberTable::add_output_rows(const OutputPiece& piece) {
  const std::span<const StateId> slots = slots_.select_range(piece.range);
  added_rows_.resize(slots.size());
  added_slots_.resize(slots.size());
  std::size_t count = 0;
  for (StateId row = 0; row < slots.size(); ++row) {
    added_rows_[count] = {piece.range.first_state + row, piece.get_row(piece.range.first_state + row)};
    added_slots_[count] = slots[row];
    count += static_cast<std::size_t>(slots[row] != kNoState);
  }
  add_to_slots(std::span(added_rows_).first(count), added_slots_);
}

void MemberTable::add_members(std::span<const MemberRow> members) {
  added_rows_.clear();
  added_slots_.clear();
  const Rank rank = context_.shard.rank;
  for (std::size_t index = 0; index < members.size(); ++index) {
    remote_indexes_.prefetch(members[std::min(index + kPrefetchDistance, members.size() - 1)].output_state);
    const MemberRow member = members[index];
    const StateLocation owner = slots_.is_shared() ? StateLocation{rank, LocalIndex(member.output_state)}
                                                   : context_.layout.locate_state(member.output_state);
    if (owner.rank == rank) {
      added_rows_.push_back(member);
      added_slots_.push_back(owner.index);
    } else {
      add_remote_member(owner.rank, member);
    }
  }
  for (StateId& slot : added_slots_) slot = slots_.get_memory()[slot];
  add_to_slots(added_rows_, added_slots_);
}

std::span<std::uint32_t> MemberTable::get_remote_row(std::uint32_t index) {
  constexpr std::size_t kRowsPerGroup = 256;
  if (index / kRowsPerGroup == remote_rows_.size()) remote_rows_.emplace_back(kRowsPerGroup * row_size_);
  return {&remote_rows_[index / kRowsPerGroup][index % kRowsPerGroup * row_size_], row_size_};
}

void MemberTable::add_remote_member(Rank owner, MemberRow member) {
  const auto [entry, is_new] = remote_indexes_.try_emplace(member.output_state, remote_indexes_.size());
  const std::span<std::uint32_t> row = get_remote_row(entry->second);
  if (!is_new) return compare_rows_(member, row);
  unsent_members_[owner].push_back({member.output_state, entry->second});
  std::copy_n(member.words, row_size_, row.begin());
}

void MemberTable::write_members(std::span<const UnsentMember> members, ByteWriter& writer) {
  Buffer<StateId> output_states;
  dense_rows_.resize_rows(0, row_size_ - 1);
  for (std::size_t index = 0; index < members.size(); ++index) {
    prefetch_row(get_remote_row(members[std::min(index + kPrefetchRowCount, members.size() - 1)].index));
    const UnsentMember member = members[index];
    const std::span<const std::uint32_t> row = get_remote_row(member.index);
    output_states.push_back(member.output_state);
    dense_rows_.labels.push_back(row[0]);
    dense_rows_.targets.append(row.subspan(1));
  }
  writer.write_array(encode_records(output_states));
  pack_rows(dense_rows_, packed_rows_);
  writer.write_array(encode_rows(packed_rows_, /*compress=*/true));
  writer.write_value(digest_rows(0, dense_rows_) + digest_state_map(0, output_states));
}

void MemberTable::read_members(ByteReader& reader) {
  const auto output_states = decode_records(reader.read_array<Bytes>()).reinterpret_as<StateId>();
  decode_rows(reader.read_array<Bytes>(), row_size_ - 1, packed_rows_);
  Buffer<std::uint32_t>& table = dense_rows_.targets;
  expand_table(packed_rows_, packed_rows_.patch_targets, table);
  if (reader.read_value<std::uint64_t>() !=
      digest_table(0, row_size_ - 1, table) + digest_state_map(0, output_states))
    fail_check("the received rows of members differ from the sent ones");
  Buffer<MemberRow> members;
  for (const StateId output_state : output_states)
    members.push_back({output_state, &table[members.size() * row_size_]});
  add_members(members);
}

void MemberTable::exchange_members() {
  const Shard& shard = context_.shard;
  std::vector<Bytes> messages;
  for (const std::span<UnsentMember> members :
       std::exchange(unsent_members_, Outbox<UnsentMember>(shard.rank_count))) {
    std::ranges::sort(members, {}, &UnsentMember::output_state);
    ByteWriter writer;
    for (std::size_t first = 0; first < members.size(); first += kMaxPackedRowCount)
      write_members(members.subspan(first, std::min(kMaxPackedRowCount, members.size() - first)), writer);
    messages.push_back(writer.take_bytes());
  }
  if (remote_indexes_.size() > shard.local_state_count / kStatesPerRetainedMember) remote_indexes_.clear();
  for (const Bytes& message : shard.communicator.exchange_bytes(std::move(messages), 0, {}).messages) {
    for (ByteReader reader(message); !reader.get_remaining().empty();) read_members(reader);
  }
}

}  // namespace dfamin::verify
