#include "verify/renumbering.h"

#include "automaton/digest.h"
#include "automaton/output_window.h"
#include "shard/piece_range.h"
#include "shard/state_mapping.h"
#include "verify/checks/numbering.h"
#include "verify/failure_propagation.h"
#include "verify/kernels/checked_lookup.h"
#include "verify/kernels/expanded_rows.h"
#include "verify/kernels/multiset_hash.h"

namespace dfamin {
namespace verify {
namespace {

/// One rank's terms of what the checks compare.
struct RenumberingTotals {
  /// The hashes of one side of the comparison.
  struct Hashes {
    Hashes operator+(const Hashes& other) const {
      return {state_map + other.state_map, input + other.input, output + other.output};
    }

    MultisetHash state_map, input, output;
  };

  RenumberingTotals operator+(const RenumberingTotals& other) const {
    return {user + other.user,
            internal + other.internal,
            input_checksum + other.input_checksum,
            output_digest + other.output_digest,
            state_map_digest + other.state_map_digest,
            reachable_state_count + other.reachable_state_count};
  }

  Hashes user, internal;
  std::uint64_t input_checksum = 0;
  std::uint64_t output_digest = 0;
  std::uint64_t state_map_digest = 0;
  std::uint64_t reachable_state_count = 0;
};

struct ExpandedPiece {
  const PieceLocation& location;
  std::span<const StateId> states;
  std::span<const std::uint32_t> table;
};

void check_sizes(std::string_view name, const Shape& internal, const Shape& user) {
  if (internal.state_count != user.state_count || internal.symbol_count != user.symbol_count) {
    fail_check("renumbering: the internal {} has {} states and {} symbols, expected {} and {}", name,
               internal.state_count, internal.symbol_count, user.state_count, user.symbol_count);
  }
}

StateId copy_state(StateId& state, std::uint32_t /*argument*/) { return state; }

class RenumberingCheck {
 public:
  RenumberingCheck(const Shard& shard, const RenumberingTask& task)
      : shard_(shard), task_(task), hasher_(shard.communicator, shard.shape.symbol_count) {}

  /// `user_states` is null for the identity.
  void add_inputs(const StateMapping* user_states) {
    check_sizes("input", task_.internal_input.shape, shard_.shape);
    StateId start_state = task_.internal_input.shape.start_state;
    if (user_states != nullptr) map_states(*user_states, {&start_state, 1});
    if (start_state != shard_.shape.start_state)
      fail_check("renumbering: the start state is {}, expected {}", start_state, shard_.shape.start_state);
    totals_.internal.input =
        hash_internal_rows("checking the internal input", task_.internal_input, user_states);
    totals_.user.input =
        hash_user_rows("checking the input", task_.renumbering.user_input, [&](const ExpandedPiece& piece) {
          totals_.input_checksum += checksum_table(piece.states, piece.table);
        });
  }

  Buffer<VerifiedPiece> add_outputs(const StoredAutomaton& output, const StateMapping& user_output_states) {
    const StoredAutomaton& internal_output = task_.renumbering.internal_output;
    check_sizes("output", internal_output.shape, output.shape);
    totals_.internal.output =
        hash_internal_rows("checking the internal output", internal_output, &user_output_states);
    Buffer<VerifiedPiece> pieces;
    totals_.user.output = hash_user_rows("checking the output", output, [&](const ExpandedPiece& piece) {
      require_single_window(output.shape, {piece.location.first_state, piece.location.row_count},
                            piece.states);
      pieces.push_back({piece.location, digest_table(piece.states, piece.table)});
      totals_.output_digest += pieces.back().digest;
    });
    return pieces;
  }

  Buffer<VerifiedPiece> add_state_maps(const Dataset& column, const Shape& output_shape,
                                       const StateMapping& user_states,
                                       const StateMapping& user_output_states) {
    const Shard& shard = user_states.get_shard();
    Buffer<StateId> output_states = read_column<StateId>(shard, task_.renumbering.internal_state_map);
    map_states(user_output_states, output_states);
    hasher_.add_pairs(user_states.copy_local_values(), output_states, totals_.internal.state_map);

    const std::vector<PieceLocation> locations = locate_owned_pieces(shard, column);
    Buffer<VerifiedPiece> pieces;
    output_states.clear();
    for (const SharedBytes& encoded : read_pieces(shard.store, locations)) {
      const PieceLocation& piece = locations[pieces.size()];
      const auto values =
          decode_column_piece(piece, encoded.bytes, sizeof(StateId)).reinterpret_as<StateId>();
      hasher_.add_pairs(list_numbers(piece.first_state, piece.row_count), values, totals_.user.state_map);
      pieces.push_back({piece, digest_state_map(piece.first_state, values)});
      totals_.state_map_digest += pieces.back().digest;
      output_states.append(values);
    }
    check_numbering(shard, output_shape, output_states);
    totals_.reachable_state_count = output_states.size() - std::ranges::count(output_states, kNoState);
    return pieces;
  }

  /// Returns the totals of all ranks.
  RenumberingTotals compare_totals() const {
    const RenumberingTotals totals = all_reduce_value(shard_.communicator, totals_);
    if (totals.input_checksum != task_.renumbering.user_input_checksum) {
      fail_check("the stored input has checksum {:016x}, expected {:016x}", totals.input_checksum,
                 task_.renumbering.user_input_checksum);
    }
    if (totals.user.state_map != totals.internal.state_map)
      fail_check("renumbering: the state map does not correspond to the internal one");
    if (totals.user.input != totals.internal.input)
      fail_check("renumbering: the input does not correspond to the internal one");
    if (totals.user.output != totals.internal.output)
      fail_check("renumbering: the output does not correspond to the internal one");
    return totals;
  }

 private:
  /// As StateMapping::map_states, which the renumbering uses, and in which a fault could therefore cancel.
  void map_states(const StateMapping& mapping, std::span<StateId> states) const {
    const Shard& shard = mapping.get_shard();
    const CheckedLookup<StateId, Placement, copy_state> lookup(shard, shard.placement, shard.chunks,
                                                               mapping.get_array().get_memory());
    exchange_summaries(shard.communicator, {});
    Buffer<StateId> values;
    for (std::size_t batch_count = states.size() / task_.batch_state_count + 1; batch_count > 0;
         --batch_count) {
      Buffer<StateId> keys(states.first(states.size() / batch_count));
      std::ranges::replace(keys, kNoState, StateId{0});
      if (!keys.empty() && std::ranges::max(keys) >= shard.shape.state_count)
        fail_check("renumbering: state is {}, expected less than {}", std::ranges::max(keys),
                   shard.shape.state_count);
      lookup.query_states(keys)(0, keys.size(), values);
      for (std::size_t index = 0; index < keys.size(); ++index)
        states[index] = states[index] == kNoState ? kNoState : values[index];
      states = states.subspan(keys.size());
    }
    exchange_summaries(shard.communicator, {});
  }

  MultisetHash hash_user_rows(std::string_view step_name, const StoredAutomaton& automaton,
                              absl::FunctionRef<void(const ExpandedPiece&)> visit) const {
    MultisetHash hash;
    RowSetCodec codec(automaton.shape);
    PieceRange range(shard_, automaton, task_.batch_row_count);
    Buffer<std::uint32_t> table;
    auto location = range.get_locations().begin();
    range.visit_batches(step_name, [&](std::span<const Piece> pieces) {
      for (const Piece& piece : pieces) {
        const auto& [states, rows] = codec.decode_piece(piece);
        expand_table(rows, rows.patch_targets, table);
        hasher_.add_rows(states, table, hash);
        visit({*location++, states, table});
      }
    });
    return hash;
  }

  /// Hashes the rows as they are in the numbering `user_states`, unless that is null.
  MultisetHash hash_internal_rows(std::string_view step_name, const StoredAutomaton& automaton,
                                  const StateMapping* user_states) const {
    MultisetHash hash;
    RowSetCodec codec(automaton.shape);
    const auto hash_batch = [&](std::span<const Piece> pieces) {
      std::vector<PackedRows> packed_pieces;
      Buffer<StateId> states;  // For each piece, those of its rows and then those of its patches.
      for (const Piece& piece : pieces) {
        const PackedRowSet& set = codec.decode_piece(piece);
        states.append(set.states);
        states.append(set.rows.patch_targets);
        packed_pieces.push_back(set.rows);
      }
      if (user_states != nullptr) map_states(*user_states, states);
      Buffer<std::uint32_t> table;
      for (std::span<const StateId> remaining = states; const PackedRows& packed : packed_pieces) {
        expand_table(packed, remaining.subspan(packed.get_row_count(), packed.patch_targets.size()), table);
        hasher_.add_rows(remaining.first(packed.get_row_count()), table, hash);
        remaining = remaining.subspan(packed.get_row_count() + packed.patch_targets.size());
      }
    };
    PieceRange(shard_, automaton, task_.batch_row_count).visit_batches(step_name, hash_batch);
    return hash;
  }

  const Shard& shard_;
  const RenumberingTask& task_;
  MultisetHasher hasher_;
  RenumberingTotals totals_;
};

}  // namespace
}  // namespace verify

void verify_copy(const Shard& shard, const RenumberingTask& task) {
  verify::run_with_failure_propagation(shard, [&](const Shard& checked_shard) {
    verify::RenumberingCheck check(checked_shard, task);
    check.add_inputs(nullptr);
    check.compare_totals();
  });
}

VerifiedResult verify_renumbering(const Shard& shard, const RenumberingTask& task,
                                  const StoredAutomaton& output, const Dataset& state_map) {
  VerifiedResult result;
  verify::run_with_failure_propagation(shard, [&](const Shard& checked_shard) {
    const Renumbering& renumbering = task.renumbering;
    shard.report_step({"checking the state map"});
    StateMapping user_states(checked_shard, shard.shape, task.batch_state_count);
    user_states.load_values(renumbering.user_states);
    StateMapping user_output_states(checked_shard, renumbering.internal_output.shape, task.batch_state_count);
    user_output_states.load_values(renumbering.user_output_states);

    verify::RenumberingCheck check(checked_shard, task);
    result.pieces.state_map = check.add_state_maps(state_map, output.shape, user_states, user_output_states);
    check.add_inputs(&user_states);
    result.pieces.rows = check.add_outputs(output, user_output_states);
    const verify::RenumberingTotals totals = check.compare_totals();
    result.digest = digest_shape(output.shape) + totals.output_digest;
    result.state_map_digest = totals.state_map_digest;
    result.reachable_state_count = totals.reachable_state_count;
  });
  return result;
}

}  // namespace dfamin
