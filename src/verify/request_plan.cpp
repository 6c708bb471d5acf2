#include "verify/request_plan.h"

#include <hwy/contrib/sort/vqsort.h>

namespace dfamin::verify {
namespace {

void sort_and_deduplicate(RequestPlan& plan) {
  const hwy::Sorter sort;
  Buffer<std::uint32_t> new_indexes(plan.request_count);
  Buffer<std::uint64_t> entries;
  std::uint32_t old_index = 0;
  plan.request_count = 0;
  for (Buffer<LocalIndex>& requests : plan.requests) {
    entries.clear();
    for (const LocalIndex request : requests) entries.push_back(std::uint64_t{request} << 32 | old_index++);
    sort(entries.data(), entries.size(), hwy::SortAscending());
    requests.clear();
    for (const std::uint64_t entry : entries) {
      if (requests.empty() || requests.back() != entry >> 32) requests.push_back(entry >> 32);
      new_indexes[static_cast<std::uint32_t>(entry)] = plan.request_count + requests.size() - 1;
    }
    plan.request_count += requests.size();
  }
  for (std::uint32_t& index : plan.reply_indexes) index = new_indexes[index];
}

template <typename Locator>
RequestPlan plan_requests(const Shard& shard, const Locator& locator, std::span<const StateId> states) {
  LookupPlan lookup(shard.rank_count, states, [&](StateId state) { return locator.locate_state(state); });
  RequestPlan plan{std::move(lookup.requests), Buffer<std::uint32_t>(states.size())};
  Buffer<std::uint32_t> first_indexes;
  for (const Buffer<LocalIndex>& requests : plan.requests) {
    first_indexes.push_back(plan.request_count);
    plan.request_count += requests.size();
  }
  std::ranges::transform(lookup.reply_locations, plan.reply_indexes.begin(),
                         [&](StateLocation reply) { return first_indexes[reply.rank] + reply.index; });
  if (shard.store.is_remote()) sort_and_deduplicate(plan);
  return plan;
}

}  // namespace

RequestPlan plan_input_requests(const Shard& shard, std::span<const StateId> input_states) {
  return plan_requests(shard, shard.placement, input_states);
}

RequestPlan plan_output_requests(const Shard& shard, const Numbering& numbering,
                                 std::span<const StateId> output_states) {
  return plan_requests(shard, numbering, output_states);
}

}  // namespace dfamin::verify
