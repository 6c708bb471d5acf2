// The first exchange takes the sources and the new singletons to their regions. In each *pass*, the regions
// then propagate what they have received. The next exchange takes the raised values to the owners of the
// states. That of an outer node *hops* instead to the region of which the state is a member, unless it has
// the length 0. No value outlives the radius of its source, so it needs at most kMaxHopCount hops.
#include "refine/closure/closure.h"

#include "refine/closure/radii.h"
#include "refine/prefetch_ahead.h"
#include "refine/sweep_states.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr const char* kStepName = "solving a closure";

/// Propagator never raises it.
constexpr ClosureValue kSingletonValue = UINT32_MAX;

/// A value in columns that compress well. The high byte of a tag exceeds the length by the distance from the
/// source (make_source_value).
struct ValueRecord {
  static ValueRecord split_value(std::uint32_t position, ClosureValue value) {
    const std::uint32_t length = get_length(value);
    return {position, length, (value - (std::min(length, 255U) << 8)) % kLengthUnit};
  }
  ClosureValue get_value() const {
    return length * kLengthUnit | (reduced_tag + (std::min(length, 255U) << 8)) % kLengthUnit;
  }

  /// In the first exchange, twice the position, plus 1 for a new singleton.
  std::uint32_t position;
  std::uint32_t length;
  std::uint32_t reduced_tag;
};

struct HopRecord {
  SliceId slice;
  ValueRecord record;
};

/// Returns whether a state with `value` and `flags` has a record in the first exchange, as kHasClosureRecord.
std::uint8_t find_record_flag(ClosureValue value, std::uint8_t flags) {
  return value != 0 || (flags & (kIsAlone | kIsKnownAlone)) == kIsAlone ? kHasClosureRecord : 0;
}

/// Sets kHasClosureRecord in `chunks`, and returns whether any state has it.
bool mark_records(std::span<const Chunk> chunks, const ClosureValue* values, std::uint8_t* flags) {
  std::uint8_t all_flags = 0;
  for (const Chunk& chunk : chunks) {
    for (std::size_t index = chunk.first_index, end = index + chunk.state_count; index < end; ++index)
      all_flags |= flags[index] =
          (flags[index] & ~kHasClosureRecord) | find_record_flag(values[index], flags[index]);
  }
  return (all_flags & kHasClosureRecord) != 0;
}

/// Sorts `nodes`, which are below `node_count`, and removes repetitions.
void sort_distinct_nodes(Buffer<std::uint32_t>& nodes, std::uint32_t node_count) {
  if (nodes.size() <= node_count / Bitmap::kWordBits) return sort_distinct_keys(nodes);
  Bitmap bitmap(node_count);
  for (const std::uint32_t node : nodes) bitmap.set_bit(node);
  std::uint32_t* end = nodes.data();
  bitmap.for_each_set_bit(0, node_count,
                          [&](std::size_t node) { *end++ = static_cast<std::uint32_t>(node); });
  nodes.resize(end - nodes.data());
}

/// `states` are those of the run of `records`.
void raise_values(const LocalIndex* states, Buffer<ValueRecord> records, ClosureValue* values,
                  std::uint8_t* flags) {
  for (const ValueRecord& record : records) __builtin_prefetch(&states[record.position]);
  for (ValueRecord& record : records) {
    record.position = states[record.position];
    __builtin_prefetch(&values[record.position], /*rw=*/1);
    __builtin_prefetch(&flags[record.position], /*rw=*/1);
  }
  for (const ValueRecord& record : records) {
    const std::uint32_t state = record.position;
    const ClosureValue old_value = values[state];
    const std::uint8_t old_flags = flags[state];
    // Whether a value rises is unpredictable, so this loop does not branch on it.
    const ClosureValue value = select_value((old_flags & kIsAlone) != 0, 0U, record.get_value());
    values[state] = select_value(value > old_value, value, old_value);
    flags[state] = old_flags | select_value<std::uint8_t>(value > old_value, kHasRisen, 0);
  }
}

class PassRunner {
 public:
  PassRunner(RegionIndex& index, std::span<ClosureValue> values, std::span<std::uint8_t> flags)
      : index_(index),
        layout_(index.layout),
        state_values_(values),
        flags_(flags),
        earlier_values_(layout_.get_unit_count()) {}

  /// Collective. Returns the result of Closure::solve_equation.
  std::uint64_t run_passes(UnitExchange& sources) {
    UnitExchange results = index_.start_exchange();
    for (unsigned pass = 0; pass <= kMaxHopCount; ++pass) {
      UnitExchange& incoming = pass % 2 == 0 ? sources : results;
      UnitExchange& outgoing = pass % 2 == 0 ? results : sources;
      std::uint64_t hop_count = 0;
      index_.visit_regions([&](std::uint32_t unit) { return incoming.has_packets(unit); },
                           [&](std::uint32_t unit, const Region& region) {
                             hop_count += solve_region(unit, region, pass, incoming, outgoing);
                           });
      const auto [total_hop_count, total_raised_count] = outgoing.finish_sending({hop_count, raised_count_});
      receive_results(outgoing);
      index_.shard.report_step({kStepName});  // A pause point between the passes.
      if (total_hop_count == 0) return total_raised_count;
    }
    throw CorruptDataError("a closure value has outlived the radius of its source");
  }

 private:
  /// Returns the number of hops.
  std::uint64_t solve_region(std::uint32_t unit, const Region& region, unsigned pass, UnitExchange& incoming,
                             UnitExchange& outgoing) {
    restore_values(unit, region);
    raised_nodes_.clear();
    incoming.take_packets(unit, [&](SliceId slice, Bytes bytes) {
      if (pass != 0) return add_hops(region, std::move(bytes).reinterpret_as<HopRecord>());
      const std::uint32_t first_node = find_run(region.runs, slice).first_node;
      for (const ValueRecord& record : std::move(bytes).reinterpret_as<ValueRecord>())
        add_source(unit, first_node + record.position / 2, record.get_value(), record.position % 2 != 0);
    });
    raised_nodes_.append(propagator_.propagate_values(region.predecessors, values_));
    send_results(unit, region, outgoing);
    if (pass < kMaxHopCount) earlier_values_[unit] = store_.store_values(std::move(values_));
    return send_hops(outgoing);
  }

  void add_hops(const Region& region, std::span<const HopRecord> hops) {
    const NodeRun* run = nullptr;
    for (const auto& [slice, record] : hops) {
      if (run == nullptr || run->peer != slice) run = &find_run(region.runs, slice);
      const std::uint32_t node = run->first_node + record.position;
      if (record.get_value() <= values_[node]) continue;
      add_seed(node, record.get_value());
      raised_nodes_.push_back(node);
    }
  }

  void restore_values(std::uint32_t unit, const Region& region) {
    values_ = earlier_values_[unit].take_values();
    if (!values_.empty()) return;
    values_.assign(region.get_node_count(), 0);
    std::optional<Bitmap>& singleton_nodes = index_.singleton_nodes[unit];
    if (!singleton_nodes) singleton_nodes.emplace(values_.size());
    singleton_nodes->for_each_set_bit(0, values_.size(),
                                      [&](std::size_t node) { values_[node] = kSingletonValue; });
  }

  void add_source(std::uint32_t unit, std::uint32_t node, ClosureValue value, bool is_new_singleton) {
    if (is_new_singleton) {
      index_.singleton_nodes[unit]->set_bit(node);
      values_[node] = kSingletonValue;
    }
    if (value != 0) add_seed(node, value);
  }

  void add_seed(std::uint32_t node, ClosureValue value) {
    values_[node] = std::max(values_[node], value);

    propagator_.add_seed(node, value);
  }

  /// Leaves the hops to send_hops.
  void send_results(std::uint32_t unit, const Region& region, UnitExchange& exchange) {
    sort_distinct_nodes(raised_nodes_, region.get_node_count());
    records_.resize(raised_nodes_.size());
    raised_nodes_.push_back(UINT32_MAX);
    const std::uint32_t* node = raised_nodes_.data();
    const ClosureValue* const values = values_.data();
    const BlockMemberAddress* outer_addresses = region.outer_addresses.data();
    for (const NodeRun run : region.runs) {
      ValueRecord* end = records_.data();
      for (; *node < run.get_member_end(); ++node)
        *end++ = ValueRecord::split_value(*node - run.first_node, values[*node]);
      raised_count_ += end - records_.data();
      for (; *node < run.get_end(); ++node) {
        if (get_length(values[*node]) == 0) {
          *end++ = ValueRecord::split_value(*node - run.first_node, values[*node]);
          continue;
        }
        const BlockMemberAddress address = outer_addresses[*node - run.get_member_end()];
        hop_order_.push_back(pack_pair(address.region, narrow_cast(hops_.size())));
        hops_.push_back({run.peer, ValueRecord::split_value(address.position, values[*node])});
      }
      outer_addresses += run.outer_count;
      if (end == records_.data()) continue;
      exchange.send_packet(layout_.locate_slice(run.peer), index_.get_region_id(unit),
                           std::span(records_.data(), end));
    }
  }

  /// Sends one packet to each region, and returns the number of hops.
  std::uint64_t send_hops(UnitExchange& exchange) {
    sort_keys(std::span(hop_order_));
    for (const std::uint64_t* key = hop_order_.begin(); key != hop_order_.end();) {
      const RegionId region = get_high(*key);
      if (region == kNoRegion)
        throw CorruptDataError("a closure value of nonzero length has left the regions");
      for (hop_records_.clear(); key != hop_order_.end() && get_high(*key) == region; ++key)
        hop_records_.push_back(hops_[get_low(*key)]);
      exchange.send_packet(layout_.locate_region(region), /*key=*/0, hop_records_);
    }
    const std::uint64_t hop_count = hops_.size();
    hops_.clear();
    hop_order_.clear();
    return hop_count;
  }

  void receive_results(UnitExchange& exchange) {
    const auto apply_packets = [&](std::uint32_t unit, const Slice& slice) {
      exchange.take_packets(unit, [&](RegionId region, Bytes bytes) {
        raise_values(&slice.states[find_run(slice.runs, region).first_node],
                     std::move(bytes).reinterpret_as<ValueRecord>(), state_values_.data(), flags_.data());
      });
    };
    index_.visit_slices([&](std::uint32_t unit) { return exchange.has_packets(unit); }, apply_packets);
  }

  RegionIndex& index_;
  const RegionLayout& layout_;

  std::span<ClosureValue> state_values_;
  std::span<std::uint8_t> flags_;
  SpillStore store_ = index_.make_buffer();
  /// By unit: the `values_` after its last pass. They keep the next one from sending dominated values.
  std::vector<StoredBuffer<ClosureValue>> earlier_values_;

  std::uint64_t raised_count_ = 0;  ///< The members that the passes of this rank have raised.
  Propagator propagator_;
  Buffer<ClosureValue> values_;  ///< By node of the current region.

  Buffer<ValueRecord> records_;
  Buffer<HopRecord> hops_;
  Buffer<std::uint64_t> hop_order_;  ///< The region of each of `hops_`, and its index.
  Buffer<HopRecord> hop_records_;
  Buffer<std::uint32_t> raised_nodes_;
};

}  // namespace

Closure::Closure(Regions& regions, std::span<ClosureValue> values, std::span<std::uint8_t> flags)
    : index_(regions.get_index()), values_(values), flags_(flags), sources_(index_.start_exchange()) {}

void Closure::send_sources_with(Outbox<std::byte>& messages, MessageExchange exchange_messages) {
  if (!index_.buffers_all_sources) return exchange_messages(messages);
  sources_.send_with(
      messages, [&] { send_sources(); }, exchange_messages);
  has_sent_sources_ = true;
}

std::uint64_t Closure::solve_equation() {
  index_.shard.report_step({kStepName});
  if (!has_sent_sources_ && sources_.finish_sending({send_sources()})[0] == 0) return 0;
  for (std::uint8_t& flags : flags_) flags |= (flags & kIsAlone) * (kIsKnownAlone / kIsAlone);
  return PassRunner(index_, values_, flags_).run_passes(sources_);
}

std::uint64_t Closure::send_sources() {
  const RegionLayout& layout = index_.layout;
  const std::uint8_t* const flags = flags_.data();
  Buffer<std::uint32_t> positions;
  Buffer<ValueRecord> records;
  std::uint64_t record_count = 0;
  const auto send_run = [&](SliceId slice, const NodeRun& run, const LocalIndex* states) {
    positions.resize(run.member_count);
    std::uint32_t* end = positions.data();
    // A store to an address that depends on a flag would delay the load of the next flag.
    for (std::size_t first = 0; first < positions.size(); first += Bitmap::kWordBits) {
      for (std::size_t line = 0; line < Bitmap::kWordBits; line += 16)
        prefetch_ahead(states + std::min(first + line, positions.size()));
      std::uint64_t mask = 0;
#pragma GCC unroll 4
      for (std::size_t position = std::min(first + Bitmap::kWordBits, positions.size()); position-- > first;)
        mask = 2 * mask + flags[states[position]] / kHasClosureRecord % 2;
      for_each_bit(mask, first, [&](std::size_t position) { *end++ = static_cast<std::uint32_t>(position); });
    }
    if (end == positions.data()) return;
    records.resize(end - positions.data());
    std::transform(positions.data(), end, records.begin(), [&](std::uint32_t position) {
      const LocalIndex state = states[position];
      const bool is_new_singleton = (flags[state] & (kIsAlone | kIsKnownAlone)) == kIsAlone;
      return ValueRecord::split_value(2 * position + (is_new_singleton ? 1 : 0), values_[state]);
    });
    sources_.send_packet(layout.locate_region(run.peer), slice, records);
    record_count += records.size();
  };
  index_.visit_slices(
      [&](std::uint32_t unit) {
        return mark_records(layout.get_chunks(unit), values_.data(), flags_.data());
      },
      [&](std::uint32_t unit, const Slice& slice) {
        for (const NodeRun& run : slice.runs)
          send_run(layout.get_local_slice(unit), run, &slice.states[run.first_node]);
      });
  return record_count;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
