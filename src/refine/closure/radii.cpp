// With r_-1 = 0, and r_h = 0 outside the regions, the radius for h hops is the shortest-path distance
//
//   r_h(x) = 1 + min(r_h(p) for each predecessor p in the region of x, r_h-1(p) for each other one),
//
// up to kMaxRadius. A pass computes it in the regions, and the owners of the states forward it to the outer
// nodes. A packet has the increments of all members, or of all outer nodes, of a run.
#include "refine/closure/radii.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// A smaller RegionIndex::buffer_bytes may be its minimum, and no spare memory.
constexpr std::uint64_t kAmpleBytesPerState = 16;

/// Propagator maximizes, so it works on complements.
ClosureValue to_value(Radius radius) { return (kMaxRadius - radius) * kLengthUnit; }
Radius to_radius(ClosureValue value) { return kMaxRadius - get_length(value); }

bool has_nonzero_element(std::span<const std::uint32_t> values) {
  return std::ranges::any_of(values, [](std::uint32_t value) { return value != 0; });
}

class RadiusSearch {
 public:
  explicit RadiusSearch(const RegionIndex& index)
      : index_(index), radii_(index.shard.local_state_count, 0), node_radii_(index.layout.get_unit_count()) {}

  Buffer<Radius> run_passes() && {
    UnitExchange requests = index_.start_exchange();
    for (unsigned hop_count = 0;; ++hop_count) {
      UnitExchange results = index_.start_exchange();

      std::uint64_t packet_count = 0;
      index_.visit_regions([&](std::uint32_t unit) { return hop_count == 0 || requests.has_packets(unit); },
                           [&](std::uint32_t unit, const Region& region) {
                             Buffer<Radius> radii = read_node_radii(unit, region, requests);
                             search_region(unit, region, radii);
                             packet_count += report_members(unit, region, radii, results);
                             if (hop_count < kMaxHopCount)
                               node_radii_[unit] = store_.store_values(std::move(radii));
                           });
      const bool is_last_pass = results.finish_sending({packet_count})[0] == 0 || hop_count == kMaxHopCount;
      Buffer<Radius> increments(radii_.size(), 0);
      index_.visit_slices([&](std::uint32_t unit) { return results.has_packets(unit); },
                          [&](std::uint32_t unit, const Slice& slice) {
                            receive_members(unit, slice, results, increments);
                            if (!is_last_pass) report_outer_nodes(unit, slice, increments, requests);
                          });
      if (is_last_pass) return std::move(radii_);
      requests.finish_sending();
    }
  }

 private:
  struct KeptEdges {
    Buffer<std::uint32_t> offsets;
    Buffer<std::uint32_t> neighbors;
  };

  /// Returns the radii of the members as last reported, and the current ones of the outer nodes.
  Buffer<Radius> read_node_radii(std::uint32_t unit, const Region& region, UnitExchange& requests) {
    Buffer<Radius> radii = node_radii_[unit].take_values();
    if (radii.empty()) radii.assign(region.get_node_count(), 0);
    requests.take_packets(unit, [&](SliceId slice, Bytes records) {
      std::uint32_t node = find_run(region.runs, slice).get_member_end();
      for (const std::uint32_t increment : std::move(records).reinterpret_as<std::uint32_t>())
        radii[node++] += increment;
    });
    return radii;
  }

  /// Leaves the new radii in `values_`.
  void search_region(std::uint32_t unit, const Region& region, std::span<const Radius> radii) {
    values_.assign(region.get_node_count(), 0);
    for (const NodeRun& run : region.runs) {
      for (std::uint32_t node = run.get_member_end(); node < run.get_end(); ++node)
        propagator_.add_seed(node, to_value(radii[node]));
    }
    KeptEdges& kept = kept_edges_[unit];
    if (!kept.offsets.empty()) {
      propagator_.propagate_values({kept.offsets, kept.neighbors}, values_);
      return;
    }
    const Adjacency successors = adjacency_.reverse_edges(region.predecessors);
    propagator_.propagate_values(successors, values_);
    const std::uint64_t size = successors.offsets.size_bytes() + successors.neighbors.size_bytes();
    if (size > spare_bytes_) return;
    spare_bytes_ -= size;
    kept.offsets.append(successors.offsets);
    kept.neighbors.append(successors.neighbors);
  }

  /// Returns the number of packets.
  std::uint64_t report_members(std::uint32_t unit, const Region& region, std::span<Radius> radii,
                               UnitExchange& results) {
    std::uint64_t packet_count = 0;
    for (const NodeRun& run : region.runs) {
      records_.resize(run.member_count);
      for (std::uint32_t position = 0; position < run.member_count; ++position) {
        const Radius radius = to_radius(values_[run.first_node + position]);
        records_[position] = radius - std::exchange(radii[run.first_node + position], radius);
      }
      if (!has_nonzero_element(records_)) continue;
      results.send_packet(index_.layout.locate_slice(run.peer), index_.get_region_id(unit), records_);
      ++packet_count;
    }
    return packet_count;
  }

  void receive_members(std::uint32_t unit, const Slice& slice, UnitExchange& results,
                       std::span<Radius> increments) {
    results.take_packets(unit, [&](RegionId region, Bytes records) {
      std::uint32_t node = find_run(slice.runs, region).first_node;
      for (const std::uint32_t increment : std::move(records).reinterpret_as<std::uint32_t>()) {
        const LocalIndex state = slice.states[node++];
        increments[state] = increment;
        radii_[state] += increment;
      }
    });
  }

  void report_outer_nodes(std::uint32_t unit, const Slice& slice, std::span<const Radius> increments,
                          UnitExchange& requests) {
    for (const NodeRun& run : slice.runs) {
      records_.resize(run.outer_count);
      std::ranges::transform(slice.states.subspan(run.get_member_end(), run.outer_count), records_.begin(),
                             [&](LocalIndex state) { return increments[state]; });
      if (has_nonzero_element(records_))
        requests.send_packet(index_.layout.locate_region(run.peer), index_.layout.get_local_slice(unit),
                             records_);
    }
  }

  const RegionIndex& index_;
  Buffer<Radius> radii_;
  SpillStore store_ = index_.make_buffer();
  std::vector<StoredBuffer<Radius>> node_radii_;  ///< By unit.
  /// By unit: the reversed edges, while they fit `spare_bytes_`.
  std::vector<KeptEdges> kept_edges_{node_radii_.size()};
  std::uint64_t spare_bytes_ =
      index_.buffer_bytes >= kAmpleBytesPerState * radii_.size() ? index_.buffer_bytes : 0;
  AdjacencyBuilder adjacency_;
  Propagator propagator_;
  Buffer<ClosureValue> values_;
  Buffer<std::uint32_t> records_;
};

}  // namespace

Buffer<Radius> compute_radii(const RegionIndex& index) { return RadiusSearch(index).run_passes(); }

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
