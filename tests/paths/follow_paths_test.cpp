#include "refine/paths/follow_paths.h"

#include <map>
#include <numeric>
#include <random>

#include "base/memory_store.h"
#include "collective/in_process.h"
#include "refine/paths/forest.h"
#include "refine/paths/hash_link.h"
#include "tests/paths/naive_hashes.h"

namespace dfamin {
namespace {

constexpr StateId kStateCount = 20000;
using Successors = std::vector<StateId>;

Successors make_graph(auto get_successor) {
  Successors successors(kStateCount);
  for (StateId state = 0; state < kStateCount; ++state) successors[state] = get_successor(state);
  return successors;
}

Successors shuffle_graph(const Successors& successors, std::mt19937& random) {
  Successors names(kStateCount);
  std::iota(names.begin(), names.end(), 0);
  std::ranges::shuffle(names, random);
  Successors shuffled(kStateCount);
  for (StateId state = 0; state < kStateCount; ++state)
    shuffled[names[state]] = successors[state] == kNoState ? kNoState : names[successors[state]];
  return shuffled;
}

std::map<std::string, Successors> make_graphs() {
  std::mt19937 random(1);
  std::map<std::string, Successors> graphs{
      {"roots", make_graph([](StateId) { return kNoState; })},
      {"loops", make_graph([](StateId state) { return state; })},
      {"star", make_graph([](StateId) { return StateId{7}; })},
      {"chain", make_graph([](StateId state) { return state == 0 ? kNoState : state - 1; })},
      {"parallel chains", make_graph([](StateId state) { return state < 70 ? kNoState : state - 70; })},
      {"binary tree", make_graph([](StateId state) { return state == 0 ? kNoState : state / 2; })},
      {"one cycle", make_graph([](StateId state) { return (state + 1) % kStateCount; })},
      {"cycles of 5", make_graph([](StateId state) { return state / 5 * 5 + (state + 1) % 5; })},
      {"cycles of 125", make_graph([](StateId state) { return (state + 160) % kStateCount; })},
      {"cycle with a tail", make_graph([](StateId state) { return state == 0 ? 998 : state - 1; })},
      {"random", make_graph([&](StateId) { return to_id(random() % kStateCount); })}};
  for (const auto& [name, successors] : std::map(graphs))
    graphs["shuffled " + name] = shuffle_graph(successors, random);
  return graphs;
}

/// Calls `run_rank(shard, limits)` on all ranks, and then `check_results()`, in each configuration.
void run_configurations(auto run_rank, auto check_results) {
  MemoryStore store;
  for (const Rank rank_count : {1, 2, 7}) {
    const Placement placement({kStateCount, 1, 0}, rank_count);
    for (const PathLimits& limits : kTestedLimits) {
      SCOPED_TRACE(testing::Message() << rank_count << " ranks, " << limits.max_doubled_count << " doubled");
      run_in_process(rank_count, [&](Communicator& communicator) {
        run_rank(Shard(communicator, store, placement, {.shares_memory = rank_count == 2}), limits);
      });
      check_results();
    }
  }
}

/// Makes the smallest state of each cycle a root.
Successors cut_cycles(Successors parents) {
  Successors first_visitors(kStateCount, kNoState);
  for (StateId first = 0; first < kStateCount; ++first) {
    StateId state = first;
    for (; state != kNoState && first_visitors[state] == kNoState; state = parents[state])
      first_visitors[state] = first;
    if (state == kNoState || first_visitors[state] != first) continue;
    StateId minimum = state;
    for (StateId member = parents[state]; member != state; member = parents[member])
      minimum = std::min(minimum, member);
    parents[minimum] = kNoState;
  }
  return parents;
}

TEST(FollowPaths, FindsRootsAndDepths) {
  for (const auto& [name, graph] : make_graphs()) {
    SCOPED_TRACE(name);
    const Successors& parents = graph;
    const Successors forest = cut_cycles(parents);
    std::vector<TreePosition> positions(kStateCount);
    run_configurations(
        [&](const Shard& shard, const PathLimits& limits) {
          Buffer<StateId> local_parents(shard.local_state_count);
          for (LocalIndex index{}; index < local_parents.size(); ++index)
            local_parents[index] = parents[shard.get_state(index)];
          const Buffer<TreePosition> results = find_tree_positions(shard, local_parents, limits);
          for (LocalIndex index{}; index < results.size(); ++index)
            positions[shard.get_state(index)] = results[index];
        },
        [&] {
          for (StateId state = 0; state < kStateCount; ++state) {
            const bool is_root = forest[state] == kNoState;
            ASSERT_EQ(positions[state].root, is_root ? state : positions[forest[state]].root) << state;
            ASSERT_EQ(positions[state].depth, is_root ? 0 : positions[forest[state]].depth + 1) << state;
          }
          positions.assign(kStateCount, {kNoState, 0});
        });
  }
}

TEST(FollowPaths, FindsOuterPositions) {
  for (const auto& [name, graph] : make_graphs()) {
    SCOPED_TRACE(name);
    const Successors& parents = graph;
    Successors inner_parents = parents;
    for (StateId state = 0; state < kStateCount; state += 97) inner_parents[state] = kNoState;
    const Successors forest = cut_cycles(inner_parents);
    const auto get_priority = [&](StateId state) { return forest[state] == kNoState ? 1 + state % 5 : 0; };
    std::vector<TreePosition> outer(kStateCount);
    run_configurations(
        [&](const Shard& shard, const PathLimits& limits) {
          Buffer<StateId> local_parents;
          Buffer<std::uint8_t> priorities;
          Buffer<StateId> local_inner_parents;
          for (LocalIndex index{}; index < shard.local_state_count; ++index) {
            const StateId state = shard.get_state(index);
            local_parents.push_back(parents[state]);
            local_inner_parents.push_back(inner_parents[state]);
            priorities.push_back(state % 5);
          }
          const Buffer<TreePosition> results = find_outer_positions(
              shard, local_parents, find_tree_positions(shard, local_inner_parents, limits), priorities,
              limits);
          for (LocalIndex index{}; index < shard.local_state_count; ++index)
            outer[shard.get_state(index)] = results[index];
        },
        [&] {
          for (StateId state = 0; state < kStateCount; ++state) {
            const bool is_outer_root = outer[state].root == state;
            ASSERT_TRUE(is_outer_root || outer[state].root == outer.at(parents[state]).root) << state;
            ASSERT_EQ(outer[state].depth, is_outer_root ? 0 : outer[parents[state]].depth + 1) << state;
            if (parents[state] == kNoState) continue;
            ASSERT_GE(get_priority(outer[state].root), get_priority(parents[state])) << state;
            ASSERT_GE(get_priority(outer[state].root), get_priority(outer[parents[state]].root)) << state;
          }
          outer.assign(kStateCount, {kNoState, 0});
        });
  }
}

TEST(FollowPaths, SolvesTheHashEquation) {
  const auto get_addend = [](StateId state) { return state % 3 == 0 ? mix_bits(state) % 1000 : 0; };
  for (const auto& [name, graph] : make_graphs()) {
    SCOPED_TRACE(name);
    const Successors& successors = graph;
    std::vector<std::uint64_t> values(kStateCount);
    run_configurations(
        [&](const Shard& shard, const PathLimits& limits) {
          Buffer<HashLink> links;
          for (LocalIndex index{}; index < shard.local_state_count; ++index) {
            const StateId state = shard.get_state(index);
            links.push_back(HashLink::make_step(get_addend(state), successors[state]));
          }
          follow_paths(NodeLayout(shard), limits, links);
          for (LocalIndex index{}; index < links.size(); ++index)
            values[shard.get_state(index)] = links[index].sum;
        },
        [&] {
          for (StateId state = 0; state < kStateCount; ++state) {
            const std::uint64_t suffix = successors[state] == kNoState ? 0 : values[successors[state]];
            ASSERT_EQ(values[state], evaluate_hash_equation(get_addend(state), suffix)) << state;
          }
          values.assign(kStateCount, kPathHashModulus);
        });
  }
}

TEST(FollowPaths, FailsIfDoublingDoesNotEnd) {
  MemoryStore store;
  const Placement placement({kStateCount, 1, 0}, 3);
  run_in_process(3, [&](Communicator& communicator) {
    const Shard shard(communicator, store, placement);
    // Without a CycleLink, no link on a cycle of three nodes ever leads to its own node.
    Buffer<HashLink> links{HashLink::make_step(1, (shard.rank + 1) % 3)};
    EXPECT_THROW(double_links(NodeLayout(shard, {0, 1, 2, 3}), kTestedLimits[0], links), VerificationError);
  });
}

TEST(HashLink, ClosesACycleOfOver2To40Nodes) {
  HashLink link = HashLink::make_step(5, 0);
  for (int step = 0; step < 45; ++step) link.append_path(HashLink(link));
  ASSERT_EQ(link.length, std::uint64_t{1} << 45);
  link.close_cycle();
  EXPECT_EQ(link.sum, evaluate_hash_equation(5, link.sum));
}

}  // namespace
}  // namespace dfamin
