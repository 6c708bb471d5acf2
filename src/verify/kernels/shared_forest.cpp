#include "verify/kernels/shared_forest.h"

#include <numeric>

#include "verify/checks/lineage.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// Whether the certificate fits twice beside the other arrays and the input.
bool has_room_for_copy(const Context& context, const LocalCertificate& certificate) {
  constexpr std::size_t kOtherBytesPerState = 36;
  return context.shard.memory.get_spare_bytes(kOtherBytesPerState * context.shard.local_state_count) >=
         certificate.origins.size() *
                 (sizeof(LocalCertificate::Origin) + sizeof(AncestorNode) + sizeof(RuleMask)) +
             2 * sizeof(Record) * certificate.get_record_count();
}

/// Collective. Returns the index of the first record of each chunk of the job, and the end.
Buffer<std::uint32_t> find_record_offsets(const Context& context, const LocalCertificate& certificate) {
  const Shard& shard = context.shard;
  const auto counts = allocate_shared_array<std::uint32_t>(shard, shard.placement.get_chunk_count());
  for (const Chunk* chunk = shard.chunks.data(); const Chunk& range : context.layout.get_ranges()) {
    const LocalCertificate::Origin* origins = &certificate.origins[range.first_index];
    (*counts)[chunk++->first_state >> shard.chunk_bits] =
        origins[range.state_count].first_record - origins[0].first_record;
  }
  exchange_summaries(shard.communicator, {});
  Buffer<std::uint32_t> offsets(counts->size() + 1, 0);
  std::partial_sum(counts->begin(), counts->end(), offsets.begin() + 1);
  return offsets;
}

}  // namespace

std::shared_ptr<const AncestorForest> build_shared_forest(const Context& context,
                                                          LocalCertificate& certificate) {
  const Shard& shard = context.shard;
  const StateNumber state_count = context.layout.get_shape().state_count;
  if (!shares_arrays(shard) || state_count >= kHasDistance) return nullptr;
  const std::vector<Summary> summaries =
      exchange_summaries(shard.communicator,
                         {certificate.get_record_count(), has_room_for_copy(context, certificate) ? 0U : 1U});
  if (sum_summaries(summaries, 0) > UINT32_MAX || sum_summaries(summaries, 1) != 0) return nullptr;

  const Buffer<std::uint32_t> offsets = find_record_offsets(context, certificate);
  const RuleIndex rules(context.task.quotient.rules);
  const std::shared_ptr<AncestorForest> forest = share_object<AncestorForest>(shard, [&] {
    AncestorForest empty;
    empty.resize_arrays(state_count, offsets.back());
    empty.record_rules.resize(rules.is_empty() ? 0 : state_count);
    empty.append_padding();
    return empty;
  });
  const std::vector<Chunk>& ranges = context.layout.get_ranges();
  for (const Chunk* chunk = shard.chunks.data(); const Chunk& range : ranges) {
    const LocalCertificate::Origin* origin = &certificate.origins[range.first_index];
    const std::uint32_t offset = offsets[chunk++->first_state >> shard.chunk_bits];
    const std::uint32_t first_record = origin->first_record;
    for (StateId state = range.first_state; state < range.first_state + range.state_count;
         ++state, ++origin) {
      forest->nodes[state] = {state, origin->birth, narrow_cast(origin->parent),
                              offset + (origin->first_record - first_record)};
    }
    if (origin->first_record != first_record)
      forest->set_records(offset, RecordCursor(certificate).read_records(first_record, origin->first_record));
  }
  certificate = {};

  const auto visit_ranges = [&](auto visit) {
    exchange_summaries(shard.communicator, {});
    for (const Chunk& range : ranges)
      visit(*forest, narrow_cast(range.first_state), narrow_cast(range.first_state + range.state_count));
  };
  visit_ranges([&](AncestorForest& nodes, std::uint32_t first, std::uint32_t end) {
    check_births(nodes, first, end);
    nodes.find_own_rules(first, end);
  });
  visit_ranges([&](AncestorForest& nodes, std::uint32_t first, std::uint32_t end) {
    check_depths(nodes, first, end);
    nodes.inherit_rules(rules, first, end);
  });
  return forest;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
