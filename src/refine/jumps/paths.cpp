#include "refine/jumps/paths.h"

#include "shard/lookup.h"

namespace dfamin {
namespace {

/// Distinct for distinct states. A lower key is a higher priority.
std::uint64_t get_priority_key(StateId state) { return mix_bits(state); }

std::uint32_t raise_to_power(std::uint32_t base, std::uint32_t exponent) {
  std::uint32_t power = 1;
  for (; exponent != 0 && base != 1; exponent >>= 1, base *= base) power *= (exponent & 1) != 0 ? base : 1;
  return power;
}

/// Concatenates the link of each of `walkers` with that of its next state, while `continues(index)`.
template <typename Continues>
void extend_links(const Shard& shard, Buffer<Link>& links, std::uint32_t multiplier,
                  Buffer<LocalIndex> walkers, Continues continues) {
  Buffer<StateId> next_states;
  for (std::uint32_t step = 0;; ++step) {
    walkers.resize(std::remove_if(walkers.begin(), walkers.end(), std::not_fn(continues)) - walkers.begin());
    // The test costs half as much as a step, so it is made before every other one.
    if (step % 2 == 0 && all_reduce_value(shard.communicator, walkers.size()) == 0) return;
    next_states.resize(walkers.size());
    std::ranges::transform(walkers, next_states.begin(), [&](LocalIndex index) { return links[index].next; });
    const Buffer<Link> suffixes = look_up_states<Link>(shard, links, next_states);
    for (std::size_t walker = 0; walker < walkers.size(); ++walker) {
      Link& link = links[walkers[walker]];
      const Link& suffix = suffixes[walker];
      link = suffix.next == kNoState && suffix.length == kInfiniteLength
                 ? kEndlessLink
                 : Link{suffix.next, link.length + suffix.length,
                        link.tag + raise_to_power(multiplier, link.length) * suffix.tag};
    }
  }
}

}  // namespace

void contract_paths(const Shard& shard, Buffer<Link>& links, std::uint32_t multiplier) {
  Buffer<LocalIndex> walkers;
  for (LocalIndex index{}; index < links.size(); ++index) {
    if (links[index].next != kNoState) walkers.push_back(index);
  }
  extend_links(shard, links, multiplier, std::move(walkers), [&](LocalIndex index) {
    const StateId state = shard.get_state(index);
    if (links[index].next == state) links[index] = kEndlessLink;
    return links[index].next != kNoState && get_priority_key(links[index].next) > get_priority_key(state);
  });
}

void resolve_paths(const Shard& shard, Buffer<Link>& links, std::uint32_t multiplier) {
  // Each level has 1/8 of the states of the one below. The top one is too small for its cost to matter.
  constexpr int kLevelCount = 3;
  constexpr int kBitsPerLevel = 3;
  std::array<Buffer<LocalIndex>, kLevelCount> levels;
  for (LocalIndex index{}; index < links.size(); ++index) {
    if (links[index].next == kNoState) continue;
    const int level = std::countl_zero(get_priority_key(shard.get_state(index))) / kBitsPerLevel;
    levels[std::max(kLevelCount - 1 - level, 0)].push_back(index);
  }
  for (Buffer<LocalIndex>& walkers : levels) {
    extend_links(shard, links, multiplier, std::move(walkers),
                 [&](LocalIndex index) { return links[index].next != kNoState; });
  }
}

}  // namespace dfamin
