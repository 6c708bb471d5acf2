// Evaluates all paths of a graph in which each state has at most one successor.
//
// Plain pointer jumping costs log2(length) remote lookups per state. Here most states stop early, at a state
// that goes on for them, and get its result in the end. That costs about five lookups, and far fewer if most
// successors are local.
#pragma once

#include <numeric>

#include "refine/bitmap.h"
#include "shard/lookup.h"

namespace dfamin {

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

/// Collective. Extends the link of each state by that of its next state, while `continues(state, next)`, but
/// at most `max_step_count` times.
template <PathLink Link, typename Continues>
void extend_links(const Shard& shard, Buffer<Link>& links, Continues continues,
                  std::uint32_t max_step_count = kNoState) {
  Buffer<LocalIndex> walkers(links.size());
  std::iota(walkers.begin(), walkers.end(), LocalIndex{});
  Buffer<StateId> next_states;
  for (std::uint32_t step = 0; step < max_step_count; ++step) {
    next_states.clear();
    for (const LocalIndex index : walkers) {
      Link& link = links[index];
      const StateId state = shard.get_state(index);
      if (link.next == state) link.close_cycle();
      if (link.next == kNoState || !continues(state, link.next)) continue;
      walkers[next_states.size()] = index;
      next_states.push_back(link.next);
    }
    walkers.resize(next_states.size());
    // The test costs half as much as a step, so it is made only before every third one.
    if (step % 3 == 2 && all_reduce_value(shard.communicator, walkers.size()) == 0) return;
    const Buffer<Link> suffixes = look_up_states<Link>(shard, links, next_states);
    for (std::size_t walker = 0; walker < walkers.size(); ++walker)
      links[walkers[walker]].append_path(suffixes[walker]);
  }
}

/// Collective. Extends each of `links`, which are by LocalIndex, to the end of its path. Requires that there
/// is no cycle. Takes about log2(length) + 3 steps, in which only a pseudo-random sample of the states goes
/// far.
template <PathLink Link>
void follow_acyclic_paths(const Shard& shard, Buffer<Link>& links) {
  constexpr std::uint64_t kSampleSpacing = 8;
  follow_local_paths(shard, links);
  extend_links(shard, links, [](StateId state, StateId next) {
    return mix_bits(state) % kSampleSpacing == 0 || mix_bits(next) % kSampleSpacing != 0;
  });
  extend_links(
      shard, links, [](StateId, StateId) { return true; }, /*max_step_count=*/1);
}

/// Collective. Like follow_acyclic_paths, for any graph and in twice the steps. A state first advances until
/// it points to one of higher pseudo-random priority, so the highest one of a cycle closes it.
template <PathLink Link>
void follow_paths(const Shard& shard, Buffer<Link>& links) {
  follow_local_paths(shard, links);
  extend_links(shard, links, [](StateId state, StateId next) { return mix_bits(next) < mix_bits(state); });
  extend_links(shard, links, [](StateId, StateId) { return true; });
}

}  // namespace dfamin
