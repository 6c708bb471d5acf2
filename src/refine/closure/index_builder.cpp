// The owner of a transition's source sends it to the region of its target. It learns the address of the
// target from its ghost.
#include "refine/closure/index_builder.h"

#include <numeric>

#include "base/pair_codec.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// A closure whose every state is a source sends about this much.
constexpr std::uint64_t kSourceBytesPerState = 4;

/// The key of a packet is `slice * kPacketKindCount + kind`.
enum PacketKind : std::uint32_t {
  kMemberEdges,  ///< Records of type EdgeRecord.
  kOuterEdges,   ///< The same, for the sources that are outer nodes.
  /// Records of type BlockMemberAddress: one whose `position` is NodeRun::member_count, and then one for each
  /// outer node. Each run has one such packet.
  kRunNodes,
  kPacketKindCount
};

struct EdgeRecord {
  std::uint32_t source_position;
  SliceId target_slice;
  std::uint32_t target_position;
};

/// A BlockMemberAddress as a number that is 0 for kNoRegion.
using PackedAddress = std::uint64_t;

PackedAddress pack_address(RegionId region, std::uint32_t position) {
  return pack_pair(region + 1, position);
}
BlockMemberAddress unpack_address(PackedAddress address) { return {get_high(address) - 1, get_low(address)}; }

/// Returns the address of each slot.
Buffer<PackedAddress> publish_addresses(const SweepGraph& graph, const RegionLayout& layout,
                                        Buffer<RegionId> regions) {
  Buffer<PackedAddress> addresses(graph.get_slot_count());
  Buffer<std::uint32_t> member_counts;
  for (std::uint32_t unit = 0; !layout.get_chunks(unit).empty(); ++unit) {
    member_counts.assign(layout.get_region_count(), 0);
    for (const Chunk& chunk : layout.get_chunks(unit)) {
      for (std::uint32_t index = chunk.first_index; index < chunk.first_index + chunk.state_count; ++index) {
        const RegionId region = regions[index];
        addresses[index] = region == kNoRegion ? 0 : pack_address(region, member_counts[region]++);
      }
    }
  }
  regions = {};
  graph.get_ghosts().push_values<PackedAddress, PairCodec>(addresses);
  return addresses;
}

/// Builds the slices of a rank, and sends their edges and runs to the regions.
class SliceBuilder {
 public:
  SliceBuilder(const SweepGraph& graph, const RegionLayout& layout, std::span<const PackedAddress> addresses,
               UnitExchange& exchange)
      : graph_(graph),
        layout_(layout),
        addresses_(addresses),
        exchange_(exchange),
        run_indexes_(layout.get_region_count(), kNoRun) {}

  Bytes build_slice(std::uint32_t unit) {
    slice_ = layout_.get_local_slice(unit);
    const std::span<const Chunk> chunks = layout_.get_chunks(unit);
    for (const Chunk& chunk : chunks) {
      for_each_member(chunk, [&](LocalIndex, BlockMemberAddress address) {
        ++runs_[get_run_index(address.region)].run.member_count;
      });
    }
    for (const Chunk& chunk : chunks) {
      collect_edges(chunk);
      if (edges_.size() >= kMaxBufferedEdgeCount) send_edges();
    }
    send_edges();
    return finish_slice(chunks);
  }

 private:
  static constexpr std::uint32_t kNoRun = UINT32_MAX;
  static constexpr std::size_t kMaxBufferedEdgeCount = 1 << 17;

  struct OpenRun {
    NodeRun run;
    std::uint32_t last_outer_state;
  };
  struct BufferedEdge {
    std::uint32_t bucket;  ///< Twice the index of the run, plus the PacketKind.
    EdgeRecord record;
  };
  struct OuterNode {
    std::uint32_t run_index;
    std::uint32_t position;
    LocalIndex state;
  };

  void for_each_member(const Chunk& chunk, auto visit) const {
    for (LocalIndex index = chunk.first_index; index < chunk.first_index + chunk.state_count; ++index) {
      if (addresses_[index] != 0) visit(index, unpack_address(addresses_[index]));
    }
  }

  std::uint32_t get_run_index(RegionId region) {
    if (run_indexes_[region] == kNoRun) {
      run_indexes_[region] = narrow_cast(runs_.size());
      runs_.push_back({{.peer = region}, UINT32_MAX});
    }
    return run_indexes_[region];
  }

  void collect_edges(const Chunk& chunk) {
    const RowTargets& rows = graph_.list_targets(chunk, [&](Slot slot) { return addresses_[slot] != 0; });
    for (RowOffset row = 0; row < chunk.state_count; ++row) {
      const LocalIndex source = chunk.first_index.add_offset(row);
      const BlockMemberAddress source_address = unpack_address(addresses_[source]);
      for (const Slot target : rows.get_targets(row)) {
        if (target == source) continue;
        const BlockMemberAddress target_address = unpack_address(addresses_[target]);
        const std::uint32_t run_index = get_run_index(target_address.region);
        const bool is_outer = target_address.region != source_address.region;
        edges_.push_back(
            {2 * run_index + (is_outer ? kOuterEdges : kMemberEdges),
             {is_outer ? add_outer_node(run_index, source) : source_address.position,
              layout_.find_slice(graph_.get_ghosts().get_state(target)), target_address.position}});
      }
    }
  }

  /// Returns the position of the node.
  std::uint32_t add_outer_node(std::uint32_t run_index, LocalIndex state) {
    NodeRun& run = runs_[run_index].run;
    if (std::exchange(runs_[run_index].last_outer_state, state) != state)
      outer_nodes_.push_back({run_index, run.member_count + run.outer_count++, state});
    return run.member_count + run.outer_count - 1;
  }

  void send_packet(RegionId region, std::uint32_t kind, const auto& records) {
    exchange_.send_packet(layout_.locate_region(region), slice_ * kPacketKindCount + kind, records);
  }

  void send_edges() {
    Buffer<std::uint32_t> ends(2 * runs_.size(), 0);
    for (const BufferedEdge& edge : edges_) ++ends[edge.bucket];
    std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), 0U);
    sorted_edges_.resize(edges_.size());
    for (const BufferedEdge& edge : edges_) sorted_edges_[ends[edge.bucket]++] = edge.record;
    edges_.clear();
    for (std::uint32_t bucket = 0, first = 0; bucket < ends.size(); first = ends[bucket++]) {
      if (first != ends[bucket])
        send_packet(runs_[bucket / 2].run.peer, bucket % 2,
                    std::span(sorted_edges_).subspan(first, ends[bucket] - first));
    }
  }

  Bytes finish_slice(std::span<const Chunk> chunks) {
    Buffer<RegionId> regions;
    for (const OpenRun& open_run : runs_) regions.push_back(open_run.run.peer);
    sort_keys(std::span(regions));
    Buffer<NodeRun> sorted_runs;
    std::uint32_t node_count = 0;
    for (const RegionId region : regions) {
      NodeRun& run = runs_[run_indexes_[region]].run;
      run.first_node = node_count;
      node_count = run.get_end();
      sorted_runs.push_back(run);
    }
    Buffer<LocalIndex> states(node_count);
    for (const Chunk& chunk : chunks) {
      for_each_member(chunk, [&](LocalIndex state, BlockMemberAddress address) {
        states[runs_[run_indexes_[address.region]].run.first_node + address.position] = state;
      });
    }
    for (const OuterNode& node : outer_nodes_)
      states[runs_[node.run_index].run.first_node + node.position] = node.state;
    Buffer<BlockMemberAddress> records;
    for (const NodeRun& run : sorted_runs) {
      records.assign(1, {run.peer, run.member_count});
      for (std::uint32_t node = run.get_member_end(); node < run.get_end(); ++node)
        records.push_back(unpack_address(addresses_[states[node]]));
      send_packet(run.peer, kRunNodes, records);
      run_indexes_[run.peer] = kNoRun;
    }
    runs_.clear();
    outer_nodes_.clear();
    return Slice{sorted_runs, states}.serialize_slice();
  }

  const SweepGraph& graph_;
  const RegionLayout& layout_;
  std::span<const PackedAddress> addresses_;
  UnitExchange& exchange_;
  SliceId slice_ = 0;
  Buffer<std::uint32_t> run_indexes_;  ///< By region: the index in `runs_`.
  Buffer<OpenRun> runs_;
  Buffer<OuterNode> outer_nodes_;
  Buffer<BufferedEdge> edges_;
  Buffer<EdgeRecord> sorted_edges_;
};

/// Builds the regions of a rank from their packets.
class RegionBuilder {
 public:
  explicit RegionBuilder(const RegionLayout& layout) : first_nodes_(layout.get_slice_count()) {}

  Bytes build_region(UnitExchange& exchange, std::uint32_t unit) {
    std::vector<std::pair<SliceId, Buffer<BlockMemberAddress>>> run_packets;
    std::vector<std::pair<SliceId, Buffer<EdgeRecord>>> edge_packets;
    exchange.take_packets(unit, [&](std::uint32_t key, Bytes records) {
      if (key % kPacketKindCount == kRunNodes) {
        run_packets.emplace_back(key / kPacketKindCount,
                                 std::move(records).reinterpret_as<BlockMemberAddress>());
      } else {
        edge_packets.emplace_back(key / kPacketKindCount, std::move(records).reinterpret_as<EdgeRecord>());
      }
    });
    std::ranges::sort(run_packets, {}, [](const auto& packet) { return packet.first; });
    Buffer<NodeRun> runs;
    Buffer<BlockMemberAddress> outer_addresses;
    std::uint32_t node_count = 0;
    for (const auto& [slice, records] : run_packets) {
      first_nodes_[slice] = node_count;
      runs.push_back({slice, node_count, records[0].position, narrow_cast(records.size() - 1)});
      outer_addresses.append(std::span(records).subspan(1));
      node_count = runs.back().get_end();
    }
    edges_.clear();
    for (const auto& [slice, records] : edge_packets) {
      for (const EdgeRecord& edge : records)
        edges_.push_back({first_nodes_[edge.target_slice] + edge.target_position,
                          first_nodes_[slice] + edge.source_position});
    }
    return Region{runs, adjacency_.sort_edges(node_count, edges_), outer_addresses}.serialize_region();
  }

 private:
  Buffer<std::uint32_t> first_nodes_;  ///< By slice. Valid for those with a run in the current region.
  Buffer<NodeEdge> edges_;
  AdjacencyBuilder adjacency_;
};

}  // namespace

void build_units(const SweepGraph& graph, Buffer<RegionId> regions, RegionIndex& index) {
  const RegionLayout& layout = index.layout;
  UnitExchange exchange = index.start_exchange();
  {
    const Buffer<PackedAddress> addresses = publish_addresses(graph, layout, std::move(regions));
    SliceBuilder builder(graph, layout, addresses, exchange);
    for (std::uint32_t unit = 0; unit < layout.get_slices_per_rank(); ++unit)
      index.add_unit(builder.build_slice(unit));
  }
  graph.release_lists();
  const bool is_short = index.buffer_bytes < kSourceBytesPerState * index.shard.local_state_count;
  index.buffers_all_sources = exchange.finish_sending({is_short ? 1U : 0U})[0] == 0;
  RegionBuilder builder(layout);
  for (std::uint32_t unit = layout.get_slices_per_rank(); unit < layout.get_unit_count(); ++unit)
    index.add_unit(builder.build_region(exchange, unit));
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
