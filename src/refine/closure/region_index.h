// The stored form of the units of region_layout.h.
#pragma once

#include "refine/bitmap.h"
#include "refine/closure/propagation.h"
#include "refine/closure/unit_exchange.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The members come first, and then the outer nodes.
struct NodeRun {
  std::uint32_t get_member_end() const { return first_node + member_count; }
  std::uint32_t get_end() const { return get_member_end() + outer_count; }

  std::uint32_t peer = 0;  ///< The RegionId in a slice, and the SliceId in a region.
  std::uint32_t first_node = 0;
  std::uint32_t member_count = 0;
  std::uint32_t outer_count = 0;
};

/// Requires that `runs`, which ascend by `peer`, have one with `peer`.
inline const NodeRun& find_run(std::span<const NodeRun> runs, std::uint32_t peer) {
  for (; runs.size() > 1; runs = {runs.data() + (runs[runs.size() / 2].peer <= peer ? runs.size() / 2 : 0),
                                  runs.size() - runs.size() / 2}) {
  }
  assert(runs[0].peer == peer);
  return runs[0];
}

/// The node of a state in the region of which it is a member.
struct BlockMemberAddress {
  RegionId region;  ///< kNoRegion if there is none.
  std::uint32_t position;
};

/// A view of the bytes of a slice.
struct Slice {
  static Slice view_bytes(ByteSpan bytes);
  Bytes serialize_slice() const;

  std::span<const NodeRun> runs;
  std::span<const LocalIndex> states;  ///< By node.
};

/// A view of the bytes of a region.
struct Region {
  static Region view_bytes(ByteSpan bytes);
  Bytes serialize_region() const;

  std::uint32_t get_node_count() const { return runs.empty() ? 0 : runs.back().get_end(); }

  std::span<const NodeRun> runs;
  Adjacency predecessors;
  std::span<const BlockMemberAddress> outer_addresses;  ///< In the order of the outer nodes.
};

/// The units of one rank.
struct RegionIndex {
  /// The units stay in memory while they fit `unit_bytes`.
  RegionIndex(const Shard& shard, RegionLayout layout, std::uint64_t unit_bytes, std::uint64_t buffer_bytes)
      : shard(shard),
        layout(std::move(layout)),
        buffer_bytes(buffer_bytes),
        store_({unit_bytes, shard.memory.scratch_space}, "regions") {}

  /// In the order of the units.
  void add_unit(Bytes bytes) { units_.push_back(store_.store_values(std::move(bytes))); }

  UnitExchange start_exchange() const { return {shard, layout.get_unit_count(), buffer_bytes}; }
  SpillStore make_buffer() const { return SpillStore({buffer_bytes, shard.memory.scratch_space}, "values"); }

  /// Calls `visit(unit, slice)` for each unit for which `is_selected(unit)` holds.
  void visit_slices(auto is_selected, auto visit) const {
    visit_units<Slice>(0, layout.get_slices_per_rank(), is_selected, visit);
  }
  /// Calls `visit(unit, region)` for each unit for which `is_selected(unit)` holds.
  void visit_regions(auto is_selected, auto visit) const {
    visit_units<Region>(layout.get_slices_per_rank(), layout.get_unit_count(), is_selected, visit);
  }
  RegionId get_region_id(std::uint32_t unit) const {
    return layout.get_local_regions()[unit - layout.get_slices_per_rank()];
  }

  const Shard& shard;
  RegionLayout layout;
  std::uint64_t buffer_bytes;  ///< For each kind of temporary data.
  /// Whether `buffer_bytes` holds the sources of a closure on all ranks.
  bool buffers_all_sources = false;
  /// By unit and node, once the unit has had a packet: the states with kIsKnownAlone.
  std::vector<std::optional<Bitmap>> singleton_nodes{layout.get_unit_count()};

 private:
  template <typename View>
  void visit_units(std::uint32_t first, std::uint32_t end, auto is_selected, auto visit) const {
    Bytes storage;
    for (std::uint32_t unit = first; unit < end; ++unit) {
      if (is_selected(unit)) visit(unit, View::view_bytes(units_[unit].view_values(storage)));
    }
  }

  SpillStore store_;
  std::vector<StoredBuffer<std::byte>> units_;
};

inline constexpr auto kSelectAllUnits = [](std::uint32_t /*unit*/) { return true; };

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
