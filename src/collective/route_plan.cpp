#include "collective/route_plan.h"

#include <algorithm>
#include <optional>

namespace dfamin {
namespace {

struct Subtree {
  MemberIndex root;
  MemberIndex end;
};

std::vector<Subtree> list_children(Subtree subtree, std::uint32_t fan_out) {
  const MemberIndex first = subtree.root + 1;
  const std::uint32_t descendant_count = subtree.end - first;
  const std::uint32_t child_count = std::min(descendant_count, fan_out);
  std::vector<Subtree> children;
  for (std::uint32_t child = 0; child < child_count; ++child) {
    children.push_back({first + child * descendant_count / child_count,
                        first + (child + 1) * descendant_count / child_count});
  }
  return children;
}

/// Adds a send that follows all sources added so far, and returns its index.
std::uint32_t add_send(RoutePlan& plan, MemberIndex peer, MemberIndex first_announcer,
                       std::uint32_t announcer_count) {
  plan.sends.push_back(
      {peer, static_cast<std::uint32_t>(plan.sources.size()), first_announcer, announcer_count});
  return plan.sends.size() - 1;
}

}  // namespace

RoutePlan plan_bruck_route(MemberIndex self, std::uint32_t node_count, std::uint32_t radix) {
  RoutePlan plan{
      .pattern = Pattern::kBruck, .self = self, .next_hops = std::vector(node_count, RoutePlan::kNoRoute)};
  for (std::uint64_t stride = 1; stride < node_count; stride *= radix) {
    const std::uint64_t offset_limit = std::min<std::uint64_t>(stride * radix, node_count);
    for (std::uint64_t offset = stride; offset < offset_limit; offset += stride) {
      // This node knows the announcements of the `stride` nodes that end with itself.
      const std::uint32_t announcer_count = std::min(stride, node_count - offset);
      const std::uint32_t send =
          add_send(plan, (self + offset) % node_count, (self + node_count + 1 - announcer_count) % node_count,
                   announcer_count);
      for (std::uint64_t distance = offset; distance < node_count; distance += stride * radix) {
        plan.next_hops[(self + distance) % node_count] = send;
      }
    }
    for (std::uint64_t offset = stride; offset < offset_limit; offset += stride) {
      plan.sources.push_back((self + node_count - offset) % node_count);
    }
  }
  return plan;
}

RoutePlan plan_tree_route(Pattern pattern, MemberIndex self, std::uint32_t node_count,
                          std::uint32_t fan_out) {
  std::optional<MemberIndex> parent;
  Subtree subtree{0, node_count};
  std::vector<Subtree> children = list_children(subtree, fan_out);
  while (subtree.root != self) {
    parent = subtree.root;
    subtree =
        *std::find_if(children.begin(), children.end(), [&](Subtree child) { return self < child.end; });
    children = list_children(subtree, fan_out);
  }

  RoutePlan plan{.pattern = pattern, .self = self, .next_hops = std::vector(node_count, RoutePlan::kNoRoute)};
  const auto set_next_hop = [&](MemberIndex begin, MemberIndex end, std::uint32_t send) {
    std::fill(plan.next_hops.begin() + begin, plan.next_hops.begin() + end, send);
  };
  if (pattern != Pattern::kTreeDown) {
    for (const Subtree child : children) plan.sources.push_back(child.root);
    if (parent) {
      const std::uint32_t send = add_send(plan, *parent, self, subtree.end - self);
      set_next_hop(0, self, send);
      set_next_hop(subtree.end, node_count, send);
    }
  }
  if (pattern != Pattern::kTreeUp) {
    if (parent) plan.sources.push_back(*parent);
    for (const Subtree child : children) {
      const std::uint32_t outsider_count = node_count - (child.end - child.root);
      set_next_hop(child.root, child.end, add_send(plan, child.root, child.end % node_count, outsider_count));
    }
  }
  return plan;
}

}  // namespace dfamin
