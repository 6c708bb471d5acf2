#include "refine/jumps/distances.h"

#include "refine/index/forward_edges.h"
#include "refine/jumps/relaxation.h"
#include "refine/jumps/skip_pointers.h"
#include "shard/gather.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// With `min_values_`, a full queue and the skip pointers.
constexpr std::uint64_t kBytesPerState = 72;

/// Sends the values backward along the transitions.
///
/// The *slack* of a value is the depth of its state minus its length. It grows along a transition that leads
/// no deeper. The argument of an offer is 0 if its value is for the state itself, and 1 plus the slack if it
/// is for the predecessors.
class DistanceSolver {
 public:
  /// Collective.
  DistanceSolver(const JumpScope& scope, const StateDepths& forest, Direction direction,
                 std::span<const std::uint32_t> parameters, Buffer<std::uint64_t> values,
                 std::optional<SkipPointers> skip_pointers)
      : scope_(scope),
        forest_(forest),
        direction_(direction),
        parameters_(parameters),
        relaxation_(scope.context, std::move(values),
                    load_saved_column<ExpansionState>(scope.shard, progress_.value_states)
                        .value_or(Buffer<ExpansionState>()),
                    scope.is_resumed),
        skip_pointers_(std::move(skip_pointers)) {
    if (lacks_memory(scope.shard, kBytesPerState)) return;
    min_values_.reserve(scope.shard.chunks.size() << scope.shard.chunk_bits);
    for (const EdgeIndex& edges : scope.indexes) {
      for (std::size_t position = 0; position < edges.get_position_count(); ++position) {
        const bool is_used = edges.get_state(position) != kNoState;
        min_values_.push_back(pack_pair(
            is_used ? parameters[scope.get_source(edges, narrow_cast(position))] : JumpRecord::kFixed, 0));
      }
    }
  }

  /// Collective.
  Buffer<std::uint64_t> solve_values() && {
    std::optional<Buffer<StateId>> target_parents;
    while (relaxation_.run_step(std::bind_front(&DistanceSolver::expand_states, this),
                                std::bind_front(&DistanceSolver::receive_offers, this))) {
      if (relaxation_.is_save_due()) save_progress();
      if (direction_ == Direction::kTowardStart || !relaxation_.is_forest_due()) continue;
      if (!target_parents) target_parents = select_target_parents();
      relaxation_.follow_forest(*target_parents);
    }
    progress_.values.clear();
    progress_.value_states.clear();
    return relaxation_.take_values();
  }

 private:
  /// Collective.
  void save_progress() {
    progress_.value_states =
        write_saved_column<ExpansionState>(scope_.context, relaxation_.list_expansion_states());
    save_column(scope_.context, relaxation_.get_values(), progress_.values);
  }

  /// Returns the parents of the states that accept any value and have a transition to their parent.
  Buffer<StateId> select_target_parents() const {
    Buffer<StateId> parents(parameters_.size(), kNoState);
    for_each_row(
        scope_.context, scope_.shard.chunks, [&](LocalIndex index) { return parameters_[index] == 0; },
        [&](LocalIndex index, std::span<const StateId> row) {
          if (std::ranges::count(row, forest_.parents[index]) != 0) parents[index] = forest_.parents[index];
        });
    return parents;
  }

  std::uint32_t get_slack(LocalIndex index, std::uint64_t value) const {
    return narrow_cast(std::max<SearchDepth>(forest_.depths[index], get_high(value)) - get_high(value));
  }

  /// Two kinds of value rarely are final: one that gained slack, and that of a hot state at the top of many
  /// paths.
  void raise_value(LocalIndex index, std::uint64_t value, bool is_over_back_edge) {
    if (value <= relaxation_.get_values()[index]) return;
    if (is_over_back_edge ||
        (get_high(value) == parameters_[index] && scope_.subscriptions.has_high_in_degree(index))) {
      relaxation_.raise_value_lazily(index, value);
    } else {
      relaxation_.raise_value(index, value);
    }
  }

  struct RunOffer {
    const Offer* offer;
    EdgeIndex::Run run;
  };

  struct SourceOffer {
    const Offer* offer;
    std::uint32_t position;
    LocalIndex index;
  };

  /// Runs and then their sources wait in batches of this size, so that their cache misses overlap.
  static constexpr std::size_t kBatchSize = 256;

  void offer_to_predecessors(std::span<const Offer> offers) {
    std::uint64_t* min_values = min_values_.empty() ? nullptr : min_values_.data();
    for (const EdgeIndex& edges : scope_.indexes) {
      edges.for_each_run(offers, [&](const Offer& offer, EdgeIndex::Run run) {
        if (min_values != nullptr) prefetch_to_l2(min_values + run.first);
        prefetch_to_l2(edges.get_row_order().data() + run.first);
        run_offers_.push_back({&offer, run});
        if (run_offers_.size() == kBatchSize) deliver_run_offers(edges, min_values);
      });
      deliver_run_offers(edges, min_values);
      if (min_values != nullptr) min_values += edges.get_position_count();
    }
  }

  /// `min_values` is null, or the part of `min_values_` for `edges`.
  void deliver_run_offers(const EdgeIndex& edges, std::uint64_t* min_values) {
    for (const auto [offer, run] : run_offers_) {
      const std::uint64_t value = offer->get_value();
      for (std::uint32_t position = run.first; position < run.end; ++position) {
        if (min_values != nullptr && value < min_values[position]) continue;
        const LocalIndex index = scope_.get_source(edges, position);
        if (min_values == nullptr && offer->length < parameters_[index]) continue;
        prefetch_to_l2(&forest_.depths[index]);
        prefetch_to_l2(&relaxation_.get_values()[index]);
        prefetch_to_l2(&parameters_[index]);
        source_offers_.push_back({offer, position, index});
        if (source_offers_.size() == kBatchSize) deliver_source_offers(min_values);
      }
    }
    run_offers_.clear();
    deliver_source_offers(min_values);
  }

  void deliver_source_offers(std::uint64_t* min_values) {
    for (const auto [offer, position, index] : source_offers_) {
      const std::uint64_t value = offer->get_value();
      raise_value(index, value, get_slack(index, value) >= offer->argument);
      if (min_values != nullptr) min_values[position] = relaxation_.get_values()[index] + 1;
    }
    source_offers_.clear();
  }

  void expand_states(std::span<const LocalIndex> indexes) {
    const Shard& shard = scope_.shard;
    if (shard.rank_count > 1) {
      for (const LocalIndex index : indexes) scope_.subscriptions.prefetch_list(index);
    }
    local_offers_.clear();
    for (const LocalIndex index : indexes) {
      const std::uint64_t value = relaxation_.get_values()[index];
      if (get_high(value) == 0) continue;
      const Offer offer{shard.get_state(index), 1 + get_slack(index, value), get_high(value) - 1,
                        get_low(value)};
      scope_.subscriptions.for_each_subscriber(index, [&](Rank rank) {
        if (rank == shard.rank) {
          local_offers_.push_back(offer);
        } else {
          relaxation_.send_offer(rank, offer);
        }
      });
      if (!skip_pointers_) continue;
      skip_pointers_->for_each_pointer(index, get_high(value), [&](StateId ancestor, std::uint32_t distance) {
        relaxation_.send_offer(shard.placement.locate_state(ancestor).rank,
                               {ancestor, 0, get_high(value) - distance, offer.tag});
      });
    }
    offer_to_predecessors(local_offers_);
  }

  void receive_offers(std::span<Offer> offers) {
    std::size_t count = 0;
    for (const Offer offer : offers) {
      if (offer.argument != 0) {
        offers[count++] = offer;
      } else if (const LocalIndex index = scope_.shard.placement.locate_state(offer.state).index;
                 offer.length >= parameters_[index]) {
        raise_value(index, offer.get_value(), /*is_over_back_edge=*/false);
      }
    }
    offer_to_predecessors(offers.first(count));
  }

  const JumpScope& scope_;
  JumpProgress& progress_ = scope_.context.checkpoint.jump_progress;
  const StateDepths& forest_;
  Direction direction_;
  std::span<const std::uint32_t> parameters_;
  Relaxation relaxation_;
  /// By Position: a value below which no offer can raise the state. Most offers of a hot target end at this
  /// array, which its runs read sequentially. Empty if memory is short.
  Buffer<std::uint64_t> min_values_;
  Buffer<Offer> local_offers_;
  Buffer<RunOffer> run_offers_;
  Buffer<SourceOffer> source_offers_;
  std::optional<SkipPointers> skip_pointers_;
};

}  // namespace

JumpColumns solve_distances(const JumpScope& scope, StateDepths& depths, DistanceEquation equation) {
  JumpColumns& columns = equation.columns;
  if (auto saved =
          load_saved_column<std::uint64_t>(scope.shard, scope.context.checkpoint.jump_progress.values))
    columns.values = *std::move(saved);
  std::optional<SkipPointers> skip_pointers;
  SpilledArrays spilled_parents(scope.shard);
  if (equation.direction == Direction::kTowardStart && scope.shard.rank_count > 1) {
    SpilledArrays spilled_values(scope.shard);
    spilled_values.spill_array(columns.values);
    skip_pointers.emplace(scope.context, depths.parents, depths.depths, columns.parameters);
    spilled_parents.spill_array(depths.parents);
    spilled_values.restore_arrays();
  }
  columns.values = DistanceSolver(scope, depths, equation.direction, columns.parameters,
                                  std::move(columns.values), std::move(skip_pointers))
                       .solve_values();
  spilled_parents.restore_arrays();
  return std::move(columns);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
