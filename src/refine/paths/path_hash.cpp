#include "refine/paths/path_hash.h"

#include "refine/paths/follow_paths.h"
#include "refine/paths/hash_link.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Few states are targets on one symbol, so only those get a link.
class PathHash {
 public:
  PathHash(const Shard& shard, const SweepGraph& graph, const SweepStates& states,
           std::span<const PathLane> lanes)
      : shard_(shard), graph_(graph), states_(states), lanes_(lanes) {}

  TargetRequests request_targets() {
    TargetRequests requests(shard_.rank_count);
    const Slot slot_count = graph_.get_slot_count();
    for (const PathLane& lane : lanes_) {
      Bitmap is_target(slot_count);
      for_each_active_target(lane, [&](LocalIndex, Slot target) { is_target.set_bit(target); });
      const std::size_t first_request = requests.owners.size();
      if (slot_count != 0) {
        is_target.for_each_set_bit(0, slot_count, [&](std::size_t slot) {
          const StateId state = graph_.get_ghosts().get_state(narrow_cast(slot));
          requests.add_request(shard_.placement.locate_state(state), lane.next_lane);
        });
      }
      lane_requests_.push_back({first_request, RankedBitmap(std::move(is_target), slot_count)});
    }
    return requests;
  }

  Buffer<HashLink> make_links(TargetNodes& nodes) const {
    const Buffer<StateId> requested_nodes = nodes.take_requested_nodes();
    Buffer<HashLink> links;
    links.reserve(nodes.get_node_count());
    for (std::uint32_t lane = 0; lane < lanes_.size(); ++lane) {
      for (const Chunk& chunk : shard_.chunks) {
        std::span<const Slot> targets;
        nodes.for_each_node(lane, chunk.first_index, chunk.first_index + chunk.state_count,
                            [&](LocalIndex index) {
                              const StateId addend = states_.child_indexes[index];
                              if (states_.is_alone(index))
                                return links.push_back(HashLink::make_final(addend));
                              if (targets.empty()) targets = graph_.find_targets(chunk, lanes_[lane].symbol);
                              const std::size_t request =
                                  lane_requests_[lane].get_request(targets[index - chunk.first_index]);
                              links.push_back(HashLink::make_step(addend, requested_nodes[request]));
                            });
      }
    }
    return links;
  }

  /// `values` is by request.
  Buffer<std::uint64_t> sum_terms(Buffer<std::uint64_t> values, std::uint64_t key) const {
    Buffer<std::uint64_t> terms(shard_.local_state_count, 0);
    for (std::uint32_t lane = 0; lane < lanes_.size(); ++lane) {
      const LaneRequests& requests = lane_requests_[lane];
      const std::uint64_t lane_key = mix_bits(key + lane);
      bool has_terms = false;
      for (std::uint64_t& value :
           std::span(values).subspan(requests.first_request, requests.slots.get_member_count())) {
        has_terms |= value != 0;
        value = mix_bits(lane_key + value) - mix_bits(lane_key);
      }
      if (!has_terms) continue;
      for_each_active_target(lanes_[lane], [&](LocalIndex index, Slot target) {
        terms[index] += values[requests.get_request(target)];
      });
    }
    return terms;
  }

 private:
  struct LaneRequests {
    std::size_t get_request(Slot slot) const { return first_request + slots.get_rank(slot); }

    std::size_t first_request;
    RankedBitmap slots;
  };

  void for_each_active_target(const PathLane& lane, auto visit) const {
    for (const Chunk& chunk : shard_.chunks) {
      const std::span flags(&states_.flags[chunk.first_index], chunk.state_count);
      if (std::ranges::all_of(flags, [](std::uint8_t flag_set) { return (flag_set & kIsAlone) != 0; }))
        continue;
      const std::span<const Slot> targets = graph_.find_targets(chunk, lane.symbol);
      for (RowOffset row = 0; row < flags.size(); ++row) {
        if ((flags[row] & kIsAlone) == 0) visit(chunk.first_index.add_offset(row), targets[row]);
      }
    }
  }

  const Shard& shard_;
  const SweepGraph& graph_;
  const SweepStates& states_;
  std::span<const PathLane> lanes_;
  std::vector<LaneRequests> lane_requests_;
};

}  // namespace

Buffer<std::uint64_t> compute_path_terms(const Shard& shard, const SweepGraph& graph,
                                         const SweepStates& states, std::span<const PathLane> lanes,
                                         std::uint64_t key, const PathLimits& limits,
                                         PathValueVisitor visit_value) {
  const std::uint32_t lane_count = narrow_cast(lanes.size());
  PathHash hash(shard, graph, states, lanes);
  Buffer<std::uint64_t> values;
  {
    TargetNodes nodes(shard, limits, hash.request_targets(), shard.local_state_count, lane_count);
    Buffer<HashLink> links = hash.make_links(nodes);
    if (nodes.get_load() == 1) follow_few_paths(nodes.get_layout(), limits, links);
    if (nodes.get_load() > 1) follow_paths(nodes.get_layout(), limits, links);
    values.reserve(links.size());
    for (const HashLink& link : std::exchange(links, {})) values.push_back(link.sum);
    const std::uint64_t* value = values.data();
    for (std::uint32_t lane = 0; lane < lane_count; ++lane) {
      nodes.for_each_node(lane, 0, shard.local_state_count,
                          [&](LocalIndex index) { visit_value(lane, index, *value++); });
    }
    values = nodes.deliver_values<std::uint64_t>(values);
  }
  return hash.sum_terms(std::move(values), key);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
