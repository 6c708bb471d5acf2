#pragma once

#include "base/memory_store.h"
#include "collective/in_process.h"
#include "refine/sweep/sweep_graph.h"
#include "rows/stored_automaton.h"

namespace dfamin {

/// Calls `run_rank(shard, graph)` on each of `rank_count` threads, which hold the rows of `input`.
void run_on_swept_ranks(const Automaton& input, Rank rank_count, auto run_rank,
                        const RankMemory& memory = {}) {
  MemoryStore store;
  const Dataset dataset = store_automaton(store, input).rows;
  const Placement placement(input.shape, rank_count);
  run_in_process(rank_count, [&](Communicator& communicator) {
    Shard shard(communicator, store, placement);
    shard.memory = memory;
    InputRows rows;
    rows.load_chunks(shard, shard.rank == 0 ? dataset : Dataset());
    const SweepGraph graph(shard, rows);
    run_rank(std::as_const(shard), graph);
  });
}

}  // namespace dfamin
