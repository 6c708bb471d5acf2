// Evaluates all paths of a graph in which each state has at most one successor.
//
// Plain pointer jumping costs log2(length) remote lookups per state. Here most states stop early, at a state
// that goes on for them, and get its result in the end. That costs about five lookups, and far fewer if most
// successors are local.
#pragma once

#include "refine/bitmap.h"
#include "refine/search/batches.h"
#include "refine/search/saved_links.h"
#include "refine/step_limit.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Summarizes the path from a state up to, but not including, the state `next`; or up to its end if `next` is
/// kNoState. `append_path` extends it by the link of `next`. `close_cycle` is called when `next` is the state
/// itself, and must set `next` to kNoState.
template <typename Link>
concept PathLink = Serializable<Link> && requires(Link link) {
  { link.next } -> std::convertible_to<StateId>;
  link.append_path(link);
  link.close_cycle();
};

/// Extends each link until it leaves this rank.
template <PathLink Link>
void follow_local_paths(const Shard& shard, Buffer<Link>& links) {
  Bitmap is_visited(links.size());
  Bitmap is_finished(links.size());
  Buffer<LocalIndex> path;
  for (LocalIndex first{}; first < links.size(); ++first) {
    LocalIndex index = first;
    for (; !is_visited.test_bit(index); index = shard.placement.locate_state(links[index].next).index) {
      is_visited.set_bit(index);
      if (links[index].next == kNoState ||
          shard.placement.locate_state(links[index].next).rank != shard.rank) {
        is_finished.set_bit(index);
        break;
      }
      path.push_back(index);
    }
    const LocalIndex* cycle = is_finished.test_bit(index) ? path.end() : std::ranges::find(path, index);
    if (cycle != path.end()) {
      for (const LocalIndex* member = cycle + 1; member != path.end(); ++member)
        links[index].append_path(links[*member]);
      links[index].close_cycle();
      is_finished.set_bit(index);
    }
    for (; !path.empty(); path.resize(path.size() - 1)) {
      if (!is_finished.test_bit(path.back())) links[path.back()].append_path(links[index]);
      index = path.back();
      is_finished.set_bit(index);
    }
  }
}

/// Collective. Extends the link of each state by that of its next state, while `continues(state, next)`.
/// Stops at `end_step`. See check_step_count for `max_step_count`.
template <PathLink Link, typename Continues>
void extend_links(const RefineContext& context, Buffer<Link>& links, Continues continues,
                  SavedLinks* saved_links, std::uint64_t max_step_count = kMaxDoublingStepCount,
                  std::uint64_t end_step = UINT64_MAX) {
  Worklist worklist(context);
  for (std::uint64_t step = 0;; ++step) {
    bool has_states = false;
    worklist.keep_states([&](LocalIndex index) {
      Link& link = links[index];
      const StateId state = context.shard.get_state(index);
      if (link.next == state) link.close_cycle();
      const bool is_kept = link.next != kNoState && continues(state, link.next);
      has_states |= is_kept;
      return is_kept;
    });
    if (step == end_step) return;
    // The test costs half as much as a step, so it is made only before every third one.
    if (step % 3 == 2 && worklist.count_states() == 0) return;
    if (saved_links != nullptr && !saved_links->begin_step(has_states)) return;
    check_step_count("pointer jumping", step + 1, max_step_count);
    worklist.look_up_targets<Link>(
        links, [&](LocalIndex index) -> StateId { return links[index].next; },
        [&](LocalIndex index, const Link& suffix) { links[index].append_path(suffix); });
    if (saved_links != nullptr) saved_links->save_if_due(links);
  }
}

/// Collective. Extends each of `links`, which are by LocalIndex, to the end of its path. Requires that there
/// is no cycle, or that `append_path` ends a path that has passed around one. Takes about log2(length) + 3
/// steps, in which only a pseudo-random sample of the states goes far.
template <PathLink Link>
void follow_acyclic_paths(const RefineContext& context, Buffer<Link>& links,
                          SavedLinks* saved_links = nullptr) {
  constexpr std::uint64_t kSampleSpacing = 8;
  follow_local_paths(context.shard, links);
  const auto continues = [](StateId state, StateId next) {
    return mix_bits(state) % kSampleSpacing == 0 || mix_bits(next) % kSampleSpacing != 0;
  };
  extend_links(context, links, continues, saved_links);
  extend_links(
      context, links, [](StateId, StateId) { return true; }, /*saved_links=*/nullptr, kMaxDoublingStepCount,
      /*end_step=*/1);
}

/// Collective. Like follow_acyclic_paths, for any graph and in twice the steps.
template <PathLink Link>
void follow_paths(const RefineContext& context, Buffer<Link>& links, SavedLinks* saved_links = nullptr) {
  follow_local_paths(context.shard, links);
  // The state of highest pseudo-random priority on a cycle closes it, and no other does. A link that passes
  // stopped ones gains only one state in a step.
  extend_links(
      context, links, [](StateId state, StateId next) { return mix_bits(next) < mix_bits(state); },
      saved_links, kMaxDoublingStepCount + 2 * std::uint64_t{context.shard.shape.state_count});
  extend_links(
      context, links, [](StateId, StateId) { return true; }, saved_links);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
