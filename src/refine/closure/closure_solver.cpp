// The first exchange takes the sources and the new singletons to their regions. In each *pass*, the regions
// then propagate what they have received. The next exchange takes the raised values to the owners of the
// states, and those of outer nodes also to the regions of which the states are members. No value outlives the
// radius of its source, so it needs at most kMaxHopCount such hops.
#include "refine/closure/closure_solver.h"

#include "refine/closure/radii.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Propagator never raises it.
constexpr ClosureValue kSingletonValue = UINT32_MAX;

/// A value in columns that compress well. The high byte of a tag exceeds the length by the distance from the
/// source (make_source_value).
struct ValueRecord {
  static ValueRecord split_value(std::uint32_t position, ClosureValue value) {
    const std::uint32_t length = get_length(value);
    return {position, length, ((value >> 8) - std::min(length, 255U)) % 256, value % 256};
  }
  ClosureValue get_value() const {
    return length * kLengthUnit | (distance + std::min(length, 255U)) % 256 << 8 | low_byte;
  }

  /// In the first exchange, twice the position, plus 1 for a new singleton.
  std::uint32_t position;
  std::uint32_t length;
  std::uint32_t distance;
  std::uint32_t low_byte;
};

struct Hop {
  MemberAddress address;
  ClosureValue value;
};

class ClosureSolver {
 public:
  ClosureSolver(const RegionIndex& index, KnownSingletons& known_singletons, std::span<ClosureValue> values,
                const Bitmap& singletons)
      : index_(index),
        layout_(index.layout),
        known_singletons_(known_singletons),
        state_values_(values),
        singletons_(singletons),
        raised_states_(values.size()),

        earlier_values_(layout_.get_unit_count()) {}

  Bitmap run_passes() && {
    std::array exchanges{index_.start_exchange(), index_.start_exchange()};
    std::uint64_t seed_count = exchanges[0].finish_sending(send_sources(exchanges[0]));
    for (unsigned pass = 0; seed_count != 0; ++pass) {
      if (pass > kMaxHopCount)
        throw CorruptDataError("a closure value has outlived the radius of its source");
      UnitExchange& incoming = exchanges[pass % 2];
      UnitExchange& outgoing = exchanges[1 - pass % 2];
      std::uint64_t hop_count = 0;
      index_.visit_regions([&](std::uint32_t unit) { return incoming.has_packets(unit); },
                           [&](std::uint32_t unit, const Region& region) {
                             hop_count += solve_region(unit, region, pass, incoming, outgoing);
                           });
      seed_count = outgoing.finish_sending(hop_count);
      receive_results(outgoing);
    }
    return std::move(raised_states_);
  }

 private:
  /// Returns the number of records.
  std::uint64_t send_sources(UnitExchange& exchange) {
    Buffer<std::uint8_t> has_record(state_values_.size());
    for (std::size_t state = 0; state < has_record.size(); ++state)
      has_record[state] = state_values_[state] != 0 ? 1 : 0;
    constexpr std::uint8_t kIsNewSingleton = 2;
    for (std::size_t word = 0; word * Bitmap::kWordBits < has_record.size(); ++word) {
      const std::uint64_t known_bits =
          std::exchange(known_singletons_.states.get_word(word), singletons_.get_word(word));
      assert((known_bits & ~singletons_.get_word(word)) == 0);
      for_each_bit(singletons_.get_word(word) & ~known_bits, word * Bitmap::kWordBits,
                   [&](std::size_t state) { has_record[state] |= kIsNewSingleton; });
    }
    std::uint64_t record_count = 0;
    index_.visit_slices(kSelectAllUnits, [&](std::uint32_t unit, const Slice& slice) {
      for (const NodeRun& run : slice.runs) {
        const LocalIndex* states = slice.states.data() + run.first_node;
        positions_.resize(run.member_count);
        std::uint32_t count = 0;
        for (std::uint32_t position = 0; position < run.member_count; ++position) {
          positions_[count] = position;
          count += has_record[states[position]] != 0 ? 1 : 0;
        }
        if (count == 0) continue;
        records_.resize(count);
        std::transform(positions_.begin(), positions_.begin() + count, records_.begin(),
                       [&](std::uint32_t position) {
                         const LocalIndex state = states[position];
                         return ValueRecord::split_value(2 * position + has_record[state] / kIsNewSingleton,
                                                         state_values_[state]);
                       });
        exchange.send_packet(layout_.locate_region(run.peer), layout_.get_local_slice(unit), records_);
        record_count += count;
      }
    });
    return record_count;
  }

  /// Returns the number of hops.
  std::uint64_t solve_region(std::uint32_t unit, const Region& region, unsigned pass, UnitExchange& incoming,
                             UnitExchange& outgoing) {
    restore_values(unit, region);

    incoming.take_packets(unit, [&](SliceId slice, Bytes bytes) {
      const std::uint32_t first_node = find_run(region.runs, slice).first_node;
      for (const ValueRecord& record : std::move(bytes).reinterpret_as<ValueRecord>()) {
        if (pass == 0) {
          add_source(unit, first_node + record.position / 2, record.get_value(), record.position % 2 != 0);
        } else if (record.get_value() > values_[first_node + record.position]) {
          add_seed(first_node + record.position, record.get_value());
        }
      }
    });
    const std::span<const std::uint32_t> raised_nodes =
        propagator_.propagate_values(region.predecessors, values_);
    const std::uint64_t hop_count = send_results(unit, region, raised_nodes, outgoing);
    if (pass < kMaxHopCount) earlier_values_[unit] = store_.store_values(std::move(values_));
    return hop_count;
  }

  void restore_values(std::uint32_t unit, const Region& region) {
    values_ = earlier_values_[unit].take_values();
    if (!values_.empty()) return;
    values_.assign(region.get_node_count(), 0);
    std::optional<Bitmap>& singleton_nodes = known_singletons_.nodes[unit];
    if (!singleton_nodes) singleton_nodes.emplace(values_.size());
    singleton_nodes->for_each_set_bit(0, values_.size(),
                                      [&](std::size_t node) { values_[node] = kSingletonValue; });
  }

  void add_source(std::uint32_t unit, std::uint32_t node, ClosureValue value, bool is_new_singleton) {
    if (is_new_singleton) {
      known_singletons_.nodes[unit]->set_bit(node);
      values_[node] = kSingletonValue;
    }
    if (value != 0) add_seed(node, value);
  }

  void add_seed(std::uint32_t node, ClosureValue value) {
    values_[node] = std::max(values_[node], value);

    propagator_.add_seed(node, value);
  }

  /// Returns the number of hops.
  std::uint64_t send_results(std::uint32_t unit, const Region& region,
                             std::span<const std::uint32_t> raised_nodes, UnitExchange& exchange) {
    Bitmap is_raised(region.get_node_count());
    for (const std::uint32_t node : raised_nodes) is_raised.set_bit(node);
    std::uint64_t hop_count = 0;
    const MemberAddress* outer_addresses = region.outer_addresses.data();
    for (const NodeRun& run : region.runs) {
      records_.clear();
      hops_.clear();
      is_raised.for_each_set_bit(run.first_node, run.get_end(), [&](std::size_t node) {
        const ClosureValue value = values_[node];
        records_.push_back(ValueRecord::split_value(narrow_cast(node - run.first_node), value));
        if (node >= run.get_member_end() && get_length(value) != 0)
          hops_.push_back({outer_addresses[node - run.get_member_end()], value});
      });
      outer_addresses += run.outer_count;
      if (!records_.empty())
        exchange.send_packet(layout_.locate_slice(run.peer), index_.get_region_id(unit), records_);
      send_hops(run.peer, exchange);
      hop_count += hops_.size();
    }
    return hop_count;
  }

  void send_hops(SliceId slice, UnitExchange& exchange) {
    std::ranges::sort(hops_, {},
                      [](const Hop& hop) { return pack_pair(hop.address.region, hop.address.position); });
    for (const Hop* hop = hops_.begin(); hop != hops_.end();) {
      const RegionId region = hop->address.region;
      if (region == kNoRegion)
        throw CorruptDataError("a closure value of nonzero length has left the regions");
      for (records_.clear(); hop != hops_.end() && hop->address.region == region; ++hop)
        records_.push_back(ValueRecord::split_value(hop->address.position, hop->value));
      exchange.send_packet(layout_.locate_region(region), slice, records_);
    }
  }

  void receive_results(UnitExchange& exchange) {
    index_.visit_slices([&](std::uint32_t unit) { return exchange.has_packets(unit); },
                        [&](std::uint32_t unit, const Slice& slice) {
                          exchange.take_packets(unit, [&](RegionId region, Bytes bytes) {
                            const LocalIndex* states =
                                slice.states.data() + find_run(slice.runs, region).first_node;
                            for (const ValueRecord& record : std::move(bytes).reinterpret_as<ValueRecord>()) {
                              const LocalIndex state = states[record.position];
                              const ClosureValue value = singletons_.test_bit(state) ? 0 : record.get_value();
                              raised_states_.get_word(state / Bitmap::kWordBits) |=
                                  std::uint64_t{value > state_values_[state]} << state % Bitmap::kWordBits;
                              state_values_[state] = std::max(state_values_[state], value);
                            }
                          });
                        });
  }

  const RegionIndex& index_;
  const RegionLayout& layout_;
  KnownSingletons& known_singletons_;
  std::span<ClosureValue> state_values_;
  const Bitmap& singletons_;
  Bitmap raised_states_;
  SpillStore store_ = index_.make_buffer();
  /// By unit: the `values_` after its last pass. They keep the next one from sending dominated values.
  std::vector<StoredBuffer<ClosureValue>> earlier_values_;

  Propagator propagator_;
  Buffer<ClosureValue> values_;  ///< By node of the current region.

  Buffer<std::uint32_t> positions_;
  Buffer<ValueRecord> records_;
  Buffer<Hop> hops_;
};

}  // namespace

Bitmap solve_equation(const RegionIndex& index, KnownSingletons& known_singletons,
                      std::span<ClosureValue> values, const Bitmap& singletons) {
  return ClosureSolver(index, known_singletons, values, singletons).run_passes();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
