// A request has these sections: in the first range, the sender's representative_counts; the published
// blocks; and the requested slots. A reply has the output state of each requested slot. Both end with runs of
// records.
#include "refine/output/block_directory.h"

#include <numeric>

#include "refine/split/sections.h"
#include "shard/gather.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

struct PublishedBlock {
  LocalIndex slot;
  LocalIndex packed_index;
};

template <typename Record>
void append_sections(std::span<Bytes> messages, Outbox<Record> outbox) {
  for (Rank rank = 0; rank < outbox.size(); ++rank)
    append_section(messages[rank], std::exchange(outbox[rank], {}));
}

}  // namespace

std::vector<Bytes> BlockDirectory::make_requests(const BlockOwners& owners) const {
  Bytes counts;
  if (first_output_states_.empty()) append_section(counts, keys_.representative_counts);
  std::vector<Bytes> requests(shard_.rank_count, counts);

  Outbox<PublishedBlock> published(shard_.rank_count);
  for (const BlockKey key : select_keys(keys_.representatives, owners.get_blocks())) {
    if (!keys_.is_published.test_bit(key.get_low())) continue;
    const StateLocation owner = owners.locate_block(key.get_high());
    published[owner.rank].push_back({owner.index, key.get_low()});
  }
  append_sections(requests, std::move(published));

  Outbox<LocalIndex> slots(shard_.rank_count);
  for_each_block(select_keys(keys_.requests, owners.get_blocks()), [&](BlockKey key) {
    const StateLocation owner = owners.locate_block(key.get_high());
    slots[owner.rank].push_back(owner.index);
  });
  append_sections(requests, std::move(slots));
  return requests;
}

void BlockDirectory::read_chunk_counts(std::span<ByteReader> requests) {
  first_output_states_.assign(shard_.placement.get_chunk_count() + std::size_t{1}, 0);
  Buffer<std::uint32_t> counts;
  for (Rank rank = 0; rank < requests.size(); ++rank) {
    read_section(requests[rank], counts);
    for (std::size_t index = 0; index < counts.size(); ++index)
      first_output_states_[chunk_table_.get_chunks(rank)[index]] = counts[index];
  }
  std::exclusive_scan(first_output_states_.begin(), first_output_states_.end(), first_output_states_.begin(),
                      StateId{0});
}

StateId BlockDirectory::get_output_state(StateId packed_state) const {
  return first_output_states_[packed_state >> shard_.chunk_bits] +
         (packed_state & ((1U << shard_.chunk_bits) - 1));
}

/// Collective. The owner of the start state's block has its output state in counter 0 of its summary.
Delivery<std::byte> BlockDirectory::answer_requests(const BlockOwners& owners, const RecordRouter& router,
                                                    Delivery<std::byte> requests) {
  std::vector<ByteReader> readers(requests.messages.begin(), requests.messages.end());
  if (first_output_states_.empty()) read_chunk_counts(readers);

  // Only a corrupt partition reads a slot that nobody has published, and the verifier rejects that.
  Buffer<StateId> packed_states(owners.get_slot_count(shard_.rank), 0);
  Buffer<PublishedBlock> published;
  for (Rank rank = 0; rank < readers.size(); ++rank) {
    read_section(readers[rank], published);
    for (const auto [slot, packed_index] : published)
      packed_states[slot] = chunk_table_.get_state(rank, packed_index);
  }
  published = {};

  std::vector<Bytes> replies(readers.size());
  for (Rank rank = 0; rank < readers.size(); ++rank) {
    Buffer<LocalIndex> slots;
    read_section(readers[rank], slots);
    Buffer<StateId> output_states(slots.size());
    std::ranges::transform(slots, output_states.begin(),
                           [&](LocalIndex slot) { return get_output_state(packed_states[slot]); });
    append_section(replies[rank], output_states);
  }
  router.forward_records(readers, packed_states, replies);

  StateId start_state = 0;
  const StateId start_block = to_id(sum_summaries(requests.summaries, 0));
  if (start_block >= owners.get_blocks().first && start_block < owners.get_blocks().end) {
    const StateLocation owner = owners.locate_block(start_block);
    if (owner.rank == shard_.rank) start_state = get_output_state(packed_states[owner.index]);
  }
  requests = {};
  packed_states = {};
  return shard_.communicator.exchange_bytes(std::move(replies), 0, {.summary = {start_state}});
}

void BlockDirectory::look_up_blocks(const BlockOwners& owners, RecordRouter& router,
                                    std::span<StateId> results) {
  std::vector<Bytes> requests = make_requests(owners);
  router.send_records(owners, select_keys(keys_.representatives, owners.get_blocks()), requests);
  const StateId start_block = keys_.start_block == kNoBlock ? kRootBlock : keys_.start_block;
  const Delivery<std::byte> replies = answer_requests(
      owners, router, shard_.communicator.exchange_bytes(std::move(requests), 0, {.summary = {start_block}}));
  start_state_ += to_id(sum_summaries(replies.summaries, 0));

  std::vector<ByteReader> readers(replies.messages.begin(), replies.messages.end());
  Outbox<StateId> output_states(readers.size());
  for (Rank rank = 0; rank < readers.size(); ++rank) read_section(readers[rank], output_states[rank]);
  Buffer<std::size_t> read_counts(readers.size(), 0);
  const std::span<const BlockKey> keys = select_keys(keys_.requests, owners.get_blocks());
  BlockId previous = kNoBlock;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    __builtin_prefetch(&results[keys[std::min(index + kPrefetchDistance, keys.size() - 1)].get_low()], 1);
    const BlockId block = keys[index].get_high();
    const Rank owner = owners.locate_block(block).rank;
    read_counts[owner] += static_cast<std::size_t>(std::exchange(previous, block) != block);
    results[keys[index].get_low()] = output_states[owner][read_counts[owner] - 1];
  }
  output_states.clear();
  router.receive_records(std::move(readers));
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
