#include "refine/jumps/state_depths.h"

#include "refine/paths/saved_links.h"
#include "refine/search/depth_search.h"
#include "refine/search/parents.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// `depth` is the least that the states of the path offer to its first one.
struct DepthLink {
  bool is_final() const { return next == kNoState; }
  void append_path(const DepthLink& suffix) {
    depth = static_cast<SearchDepth>(std::min<DoubleId>(depth, DoubleId{suffix.depth} + length));
    next = suffix.next;
    length = next == kNoState ? 0 : length + suffix.length;  // 0 takes no bytes in a message.
  }
  void close_cycle() { next = kNoState; }

  StateId next;
  SearchDepth length;
  SearchDepth depth;
};

}  // namespace

bool has_ascending_tree(const RefineContext& context) {
  return context.shard.shape.start_state == 0 &&
         all_reduce_value(context.shard.communicator, context.checkpoint.quotient.search_depths.size()) == 0;
}

void carry_depths(const RefineContext& context, std::span<const StateId> parents,
                  std::span<const SearchDepth> depths,
                  absl::FunctionRef<void(LocalIndex, SearchDepth depth)> lower_depth, bool is_resumed) {
  const auto make_links = [&] {
    Buffer<DepthLink> links(parents.size());
    for (LocalIndex index{}; index < links.size(); ++index) links[index] = {parents[index], 1, depths[index]};
    return links;
  };
  const Buffer<DepthLink> links =
      follow_saved_paths<DepthLink>(context, LinkKind::kExactDepths, is_resumed, make_links);
  for (LocalIndex index{}; index < links.size(); ++index) {
    if (links[index].depth < depths[index]) lower_depth(index, links[index].depth);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
