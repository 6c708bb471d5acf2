#include "verify/kernels/ancestry.h"

#include "shard/gather.h"
#include "verify/checks/lineage.h"
#include "verify/kernels/shared_forest.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

constexpr std::uint32_t kNoNode = UINT32_MAX;

/// The reply for one state.
struct FetchedOrigin {
  PackedId parent;
  Birth birth;
  std::uint32_t record_count;
};

/// For each of the ascending `states` that has a node among the ascending nodes [`first`, `end`), sets its
/// element of `indexes` to that node.
void find_nodes(const AncestorNode* nodes, std::uint32_t first, std::uint32_t end,
                std::span<const StateId> states, std::span<std::uint32_t> indexes) {
  constexpr std::size_t kNodesPerSearch = 16;
  if (end - first > kNodesPerSearch * states.size()) {
    for (std::size_t index = 0; index < states.size(); ++index) {
      const AncestorNode* node =
          std::ranges::lower_bound(nodes + first, nodes + end, states[index], {}, &AncestorNode::block);
      if (node != nodes + end && node->block == states[index]) indexes[index] = narrow_cast(node - nodes);
    }
    return;
  }
  // A merge without unpredictable branches. Any other index is kNoNode, whose bits are all set.
  for (std::size_t index = 0; index < states.size() && first < end;) {
    const StateId state = states[index];
    const StateId block = nodes[first].block;
    indexes[index] &= first | -static_cast<std::uint32_t>(state != block);
    index += static_cast<std::size_t>(state <= block);
    first += static_cast<std::uint32_t>(block <= state);
  }
}

/// Reuses the memory of `states`, which must be less than 2^32.
Buffer<std::uint32_t> convert_to_indexes(Buffer<StateId> states) {
  Buffer<std::uint32_t> words = std::move(states).reinterpret_as<std::uint32_t>();
  for (std::size_t index = 0; kWordsPerId > 1 && index < words.size() / kWordsPerId; ++index)
    words[index] = words[index * kWordsPerId];
  words.resize(words.size() / kWordsPerId);
  return words;
}

}  // namespace

Ancestry::Ancestry(const Context& context, LocalCertificate certificate)
    : rules_(context.task.quotient.rules),
      memory_size_(std::span(certificate.origins).size_bytes() +
                   certificate.get_record_count() * sizeof(Record)),
      certificate_(std::move(certificate)),
      shared_forest_(build_shared_forest(context, certificate_)),
      lookup_(context.shard, std::bind_front(&OutputLayout::find_owner, &context.layout),
              context.layout.get_ranges(),
              [this](std::span<const std::uint32_t> indexes, std::span<const SearchDepth> /*arguments*/) {
                return answer_request(indexes);
              }) {}

CheckedLookup::Message Ancestry::answer_request(std::span<const std::uint32_t> indexes) const {
  const LocalCertificate::Origin* origins = certificate_.origins.data();
  Buffer<FetchedOrigin> replies(indexes.size());
  std::size_t record_count = 0;
  for (std::size_t request = 0; request < indexes.size(); ++request) {
    prefetch_to_l2(&origins[indexes[std::min(request + 3 * kPrefetchDistance, indexes.size() - 1)]]);
    const LocalCertificate::Origin* origin = &origins[indexes[request]];
    replies[request] = {origin->parent, origin->birth, origin[1].first_record - origin->first_record};
    record_count += replies[request].record_count;
  }
  Buffer<Record> records(record_count);
  Record* end = records.data();
  std::span<const Record> piece;
  std::uint32_t piece_offset = 0;
  for (std::size_t request = 0; end != records.end(); ++request) {
    const std::uint32_t ahead = indexes[std::min(request + kPrefetchDistance, indexes.size() - 1)];
    __builtin_prefetch(piece.data() +
                       std::min<std::size_t>(origins[ahead].first_record - piece_offset, piece.size()));
    const std::uint32_t first = origins[indexes[request]].first_record;
    if (first - piece_offset >= piece.size()) piece = certificate_.select_records(piece_offset = first);
    const Record* record = &piece[first - piece_offset];
    for (std::uint32_t count = replies[request].record_count; count > 0; --count) *end++ = *record++;
  }
  return {CheckedLookup::Column::wrap_records(std::move(replies)),
          CheckedLookup::Column::wrap_records(std::move(records))};
}

Buffer<StateId> Ancestry::fetch_nodes(std::span<const StateId> states, AncestorForest& forest) const {
  Buffer<StateId> parents(states.size());
  forest.nodes.resize(forest.nodes.size() + states.size());
  if (forest.nodes.size() >= kHasDistance) throw_narrowing_error(forest.nodes.size(), kHasDistance - 1);
  StateId* parent = parents.data();
  AncestorNode* node = forest.nodes.end() - states.size();
  lookup_.fetch_replies(
      states, {}, [&](std::span<const StateId> run, ByteReader& origins, ByteReader& records) {
        const auto* origin = reinterpret_cast<const FetchedOrigin*>(
            origins.read_bytes(run.size() * sizeof(FetchedOrigin)).data());
        std::size_t end_record = forest.records.size();
        for (const StateId state : run) {
          *node++ = {state, origin->birth, kNoNode, get_low_bits(end_record)};
          *parent++ = origin->parent;
          end_record += origin++->record_count;
        }
        if (end_record > UINT32_MAX) throw_narrowing_error(end_record, UINT32_MAX);
        const std::size_t count = end_record - forest.records.size();
        forest.records.append(
            {reinterpret_cast<const Record*>(records.read_bytes(count * sizeof(Record)).data()), count});
      });
  return parents;
}

AncestorForest Ancestry::fetch_forest(std::span<const StateId> first_states) const {
  AncestorForest forest;
  forest.nodes.reserve(first_states.size() * 3 / 2);  // Usually enough for all levels.
  std::vector<std::uint32_t> level_offsets{0};
  for (Buffer<StateId> parents = fetch_nodes(first_states, forest); !parents.empty();) {
    if (level_offsets.size() > kMaxLineageDepth + 1) reject_depth();
    const std::uint32_t first_child = level_offsets.back();
    level_offsets.push_back(narrow_cast(forest.nodes.size()));
    const LookupPlan parent_plan = list_distinct_states(std::exchange(parents, {}));
    const std::span<const StateId> states = parent_plan.get_requested_keys();
    Buffer<std::uint32_t> indexes(states.size(), kNoNode);
    for (std::size_t level = 0; level + 1 < level_offsets.size(); ++level)
      find_nodes(forest.nodes.data(), level_offsets[level], level_offsets[level + 1], states, indexes);
    Buffer<StateId> missing_states;
    for (std::size_t index = 0; index < states.size(); ++index) {
      if (indexes[index] != kNoNode) continue;
      indexes[index] = narrow_cast(forest.nodes.size() + missing_states.size());
      missing_states.push_back(states[index]);
    }
    for (AncestorNode* child = &forest.nodes[first_child];
         const std::uint32_t request : parent_plan.get_request_indexes())
      child++->parent_index = indexes[request];
    if (!missing_states.empty()) parents = fetch_nodes(missing_states, forest);
  }
  forest.nodes.push_back({kNoState, kRootBirth, kNoNode, narrow_cast(forest.records.size())});
  return forest;
}

ForestSelection Ancestry::select_states(Buffer<StateId> output_states) const {
  ForestSelection selection{shared_forest_};
  if (shared_forest_) {
    selection.handles = convert_to_indexes(std::move(output_states));
  } else {
    const LookupPlan plan = list_distinct_states(std::exchange(output_states, {}));
    const std::uint32_t selected_count = narrow_cast(plan.get_requested_keys().size());
    AncestorForest forest = fetch_forest(plan.get_requested_keys());
    check_births(forest, 0, narrow_cast(forest.nodes.size() - 1));
    check_depths(forest, 0, selected_count);
    forest.has_distance.resize(has_distance_rule(rules_) ? selected_count : 0);
    forest.mark_distances(rules_, 0, selected_count);
    selection = {std::make_shared<AncestorForest>(std::move(forest)),
                 Buffer<NodeHandle>(plan.get_request_indexes())};
  }
  selection.forest->add_marks(selection.handles);
  return selection;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
