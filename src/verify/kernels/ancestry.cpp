#include "verify/kernels/ancestry.h"

#include "shard/gather.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

constexpr std::uint32_t kNoNode = UINT32_MAX;

/// The reply for one state.
struct FetchedOrigin {
  PackedId parent;
  Birth birth;
  std::uint32_t record_count;
};

[[noreturn]] void reject_depth() { fail_check("the lineage has a depth above {}", kMaxLineageDepth); }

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

/// Checks the nodes of a forest from the root downward, and finds those that have or inherit a distance.
class ForestChecker {
 public:
  ForestChecker(const AncestorForest& forest, std::span<const RoundRule> rules)
      : forest_(forest), summaries_(forest.nodes.size() - 1, {}) {
    for (const RoundRule& rule : rules)
      distance_births_.push_back(rule.rule == JumpRule::kDistance ? get_birth(rule.round) : kNoDistance);
    // Most parents follow their children.
    for (std::uint32_t index = narrow_cast(summaries_.size()); index-- > 0;) {
      if (index >= kPrefetchDistance) {
        const std::uint32_t ahead = forest.nodes[index - kPrefetchDistance].parent_index;
        __builtin_prefetch(&summaries_[ahead]);
      }
      if (summaries_[index].node_count == 0) check_node(index, /*distance=*/0);
    }
  }

  NodeHandle get_handle(std::uint32_t index) const {
    return index | (summaries_[index].first_distance == kNoDistance ? 0 : kHasDistance);
  }

 private:
  static constexpr Birth kNoDistance = UINT32_MAX;

  struct Summary {
    Birth birth = kRootBirth;
    Birth first_distance = kNoDistance;  ///< The first round of a distance that it has or inherits.
    std::uint32_t node_count = 0;        ///< Of its path to the root, or 0 until it is checked.
  };

  void check_node(std::uint32_t index, std::uint32_t distance) {
    const AncestorNode& node = forest_.nodes[index];
    Summary summary;
    if (node.birth != kRootBirth) {
      if (distance == kMaxLineageDepth) reject_depth();
      if (summaries_[node.parent_index].node_count == 0) {
        check_births(node, forest_.nodes[node.parent_index].birth);
        check_node(node.parent_index, distance + 1);
      }
      summary = summaries_[node.parent_index];
      check_births(node, summary.birth);
      if (summary.node_count > kMaxLineageDepth) reject_depth();
      // A child reads its parent's source of its own birth round, and no later record.
      summary.first_distance |= -static_cast<Birth>(summary.first_distance > node.birth);
    }
    for (const Record& record : forest_.get_records(&node))
      summary.first_distance =
          std::min(summary.first_distance, distance_births_[record.key.get_rule_index()]);
    summaries_[index] = {node.birth, summary.first_distance, summary.node_count + 1};
  }

  void check_births(const AncestorNode& child, Birth parent_birth) const {
    if (parent_birth < child.birth) return;
    fail_check("in the lineage, a child of round {} is not younger than its parent, output state {}",
               child.birth - 1, forest_.nodes[child.parent_index].block);
  }

  const AncestorForest& forest_;
  Buffer<Birth> distance_births_;  ///< By rule.
  Buffer<Summary> summaries_;
};

}  // namespace

void AncestorForest::prefetch_ancestors(std::span<NodeHandle> indexes) const {
  constexpr int kLevelCount = 3;
  for (NodeHandle& index : indexes) __builtin_prefetch(&nodes[index &= ~kHasDistance]);
  for (int level = 0; level < kLevelCount; ++level) {
    for (NodeHandle& index : indexes) {
      __builtin_prefetch(records.data() + nodes[index].first_record);
      index = nodes[index].parent_index;
      __builtin_prefetch(&nodes[index]);
    }
  }
}

Ancestry::Ancestry(const Context& context, LocalCertificate certificate)
    : rules_(context.task.quotient.rules),
      certificate_(std::move(certificate)),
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
  for (std::size_t request = 0; end != records.end(); ++request) {
    const std::uint32_t ahead = indexes[std::min(request + kPrefetchDistance, indexes.size() - 1)];
    __builtin_prefetch(certificate_.records.data() + origins[ahead].first_record);
    const Record* record = certificate_.records.data() + origins[indexes[request]].first_record;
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

AncestorForest Ancestry::fetch_forest(std::span<const StateId> output_states) const {
  AncestorForest forest;
  const LookupPlan plan = list_distinct_states(output_states);
  forest.nodes.reserve(2 * plan.get_requested_keys().size());  // Usually enough for all levels.
  std::vector<std::uint32_t> level_offsets{0};
  for (Buffer<StateId> parents = fetch_nodes(plan.get_requested_keys(), forest); !parents.empty();) {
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

  const ForestChecker checker(forest, rules_);
  forest.handles.resize(output_states.size());
  std::ranges::transform(plan.get_request_indexes(), forest.handles.begin(),
                         [&](std::uint32_t index) { return checker.get_handle(index); });
  return forest;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
