#include "collective/node_aggregator.h"

#include <fmt/core.h>

#include "base/serialization.h"
#include "collective/cost_model.h"
#include "collective/rank_bundle.h"

namespace dfamin {
namespace {

std::vector<Rank> compute_first_ranks(const std::vector<GroupMember>& members) {
  std::vector<Rank> first_ranks = {0};
  for (const GroupMember& member : members) {
    if (member.rank_count == 0) {
      throw std::invalid_argument(
          fmt::format("rank_count of node {} is 0, expected at least 1", member.node));
    }
    first_ranks.push_back(first_ranks.back() + member.rank_count);
  }
  return first_ranks;
}

MemberIndex find_member(const std::vector<GroupMember>& members, NodeId node) {
  for (MemberIndex member = 0; member < members.size(); ++member) {
    if (members[member].node == node) return member;
  }
  throw std::invalid_argument(fmt::format("node {} is not a member of the group", node));
}

std::vector<NodeId> list_nodes(const std::vector<GroupMember>& members) {
  std::vector<NodeId> nodes(members.size());
  std::transform(members.begin(), members.end(), nodes.begin(), std::mem_fn(&GroupMember::node));
  return nodes;
}

Bytes copy_slice(ByteSpan message, std::size_t index, std::size_t slice_count) {
  const std::size_t begin = message.size() * index / slice_count;
  return Bytes(message.subspan(begin, message.size() * (index + 1) / slice_count - begin));
}

}  // namespace

NodeAggregator::NodeAggregator(Transport& transport, EpochId epoch, const std::vector<GroupMember>& members,
                               const RoutingOptions& options)
    : first_ranks_(compute_first_ranks(members)),
      self_(find_member(members, transport.get_node_id())),
      local_ranks_(
          std::make_shared<LocalRanks>(first_ranks_[self_], members[self_].rank_count, first_ranks_.back())),
      calls_(std::make_shared<RemoteCalls>(transport, epoch, members, local_ranks_, options)),
      router_(std::make_shared<Router>(transport, epoch, list_nodes(members), options,
                                       std::bind_front(&RemoteCalls::abort_ranks, calls_))),
      results_(members[self_].rank_count) {}

void NodeAggregator::start_exchange(std::span<RankSlot> slots, bool is_sparse) {
  OperationInput input{.payloads = std::vector<Payload>(get_member_count())};
  std::vector<Summary> summaries;
  std::vector<ByteSpan> announcements;
  for (Rank source = 0; source < slots.size(); ++source) {
    summaries.push_back(slots[source].summary);
    announcements.emplace_back(slots[source].message);
    for (MemberIndex member = 0; member < get_member_count(); ++member) {
      if (member == self_) continue;
      Rank destination = 0;
      for (Bytes& message : select_member_ranks(slots[source].messages, member)) {
        append_to_bundle(input.payloads[member], source, destination++, std::move(message));
      }
    }
  }
  input.announcement = encode_summaries(summaries, announcements);
  const bool uses_tree = is_sparse && prefers_tree_exchange(get_member_count());
  start_final_operation(uses_tree ? Pattern::kTreeUpDown : Pattern::kBruck, std::move(input));
}

void NodeAggregator::start_gather(std::span<RankSlot> slots) {
  OperationInput input;
  if (self_ != 0) {
    Payload& bundle = input.payloads.emplace_back();
    for (Rank source = 0; source < slots.size(); ++source) {
      append_to_bundle(bundle, source, /*destination=*/0, std::move(slots[source].message));
    }
  }
  start_final_operation(Pattern::kTreeUp, std::move(input));
}

// Only node 0 knows the size. It announces a small message, and scatters a large one. The arrival of a slice,
// which is never empty, tells the other nodes that an all-gather of the slices follows.
void NodeAggregator::start_broadcast(ByteSpan message) {
  OperationInput input;
  Bytes root_slice;
  if (self_ == 0 && message.size() >= router_->get_scatter_threshold()) {
    root_slice = copy_slice(message, 0, get_member_count());
    input.payloads.resize(get_member_count());
    for (MemberIndex member = 1; member < get_member_count(); ++member) {
      input.payloads[member].push_back(copy_slice(message, member, get_member_count()));
    }
  } else if (self_ == 0) {
    input.announcement = Bytes(message);
  }
  router_->start_operation(
      Pattern::kTreeDown, std::move(input),
      [self = shared_from_this(), slice = std::move(root_slice)](OperationResult result) mutable {
        slice.append(result.payloads[0]);
        if (slice.empty()) return self->publish_result(std::move(result));
        self->start_final_operation(Pattern::kBruck, {.announcement = std::move(slice)});
      });
}

void NodeAggregator::abort(const std::string& reason) {
  calls_->abort_ranks(reason);
  router_->abort();
}

void NodeAggregator::start_final_operation(Pattern pattern, OperationInput input) {
  router_->start_operation(pattern, std::move(input),
                           std::bind_front(&NodeAggregator::publish_result, shared_from_this()));
}

void NodeAggregator::publish_result(OperationResult result) {
  std::fill(results_.begin(), results_.end(), std::make_shared<const OperationResult>(std::move(result)));
  local_ranks_->barrier.release_ranks();
}

}  // namespace dfamin
