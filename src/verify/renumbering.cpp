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

StateId copy_state(StateId& state, std::uint32_t /*argument*/) { return state; }

/// A stored column of states. It has its own lookups, because a fault in those of StateMapping, which the
/// renumbering uses, could cancel.
class CheckedColumn {
 public:
  /// Collective. A collective operation must follow the last lookup.
  CheckedColumn(const Shard& shard, const Shape& shape, const Dataset& column, std::size_t batch_size)
      : mapping_(shard, shape, batch_size),
        lookup_(get_shard(), get_shard().placement, get_shard().chunks, mapping_.get_array().get_memory()),
        batch_size_(batch_size) {
    mapping_.load_values(column);
  }

  const Shard& get_shard() const { return mapping_.get_shard(); }
  Buffer<StateId> copy_local_values() const { return mapping_.copy_local_values(); }

  /// As StateMapping::map_states.
  void map_states(std::span<StateId> states) const {
    const StateId state_count = get_shard().shape.state_count;
    Buffer<StateId> values;
    for (std::size_t batch_count = states.size() / batch_size_ + 1; batch_count > 0; --batch_count) {
      Buffer<StateId> keys(states.first(states.size() / batch_count));
      std::ranges::replace(keys, kNoState, StateId{0});
      if (!keys.empty() && std::ranges::max(keys) >= state_count)
        fail_check("renumbering: state is {}, expected less than {}", std::ranges::max(keys), state_count);
      lookup_.query_states(keys)(0, keys.size(), values);
      for (std::size_t index = 0; index < keys.size(); ++index)
        states[index] = states[index] == kNoState ? kNoState : values[index];
      states = states.subspan(keys.size());
    }
  }

 private:
  StateMapping mapping_;
  CheckedLookup<StateId, Placement, copy_state> lookup_;
  std::size_t batch_size_;
};

/// This rank's shares of an automaton in both numberings. Hashing them needs no collective operation.
struct RangePair {
  /// Collective.
  RangePair(const Shard& shard, const StoredAutomaton& internal_automaton,
            const StoredAutomaton& user_automaton, std::size_t batch_row_count)
      : internal(shard, internal_automaton, batch_row_count), user(shard, user_automaton, batch_row_count) {
    const Shape& actual = internal_automaton.shape;
    const Shape& expected = user_automaton.shape;
    if (actual.state_count != expected.state_count || actual.symbol_count != expected.symbol_count) {
      fail_check("renumbering: an internal automaton has {} states and {} symbols, expected {} and {}",
                 actual.state_count, actual.symbol_count, expected.state_count, expected.symbol_count);
    }
  }

  PieceRange internal, user;
};

class RenumberingCheck {
 public:
  /// Collective.
  RenumberingCheck(const Shard& shard, const RenumberingTask& task)
      : shard_(shard),
        task_(task),
        hasher_(shard.communicator, shard.shape.symbol_count),
        inputs_(shard, task.internal_input, task.renumbering.user_input, task.batch_row_count) {}

  /// `user_states` is null for the identity.
  void add_inputs(const CheckedColumn* user_states) {
    StateId start_state = task_.internal_input.shape.start_state;
    if (user_states != nullptr) user_states->map_states({&start_state, 1});
    if (start_state != shard_.shape.start_state)
      fail_check("renumbering: the start state is {}, expected {}", start_state, shard_.shape.start_state);
    totals_.internal.input = hash_internal_rows("checking the internal input", inputs_.internal, user_states);
    totals_.user.input = hash_user_rows("checking the input", inputs_.user, [&](const ExpandedPiece& piece) {
      totals_.input_checksum += checksum_table(piece.states, piece.table);
    });
  }

  Buffer<VerifiedPiece> add_outputs(const RangePair& outputs, const CheckedColumn& user_output_states) {
    totals_.internal.output =
        hash_internal_rows("checking the internal output", outputs.internal, &user_output_states);
    Buffer<VerifiedPiece> pieces;
    totals_.user.output =
        hash_user_rows("checking the output", outputs.user, [&](const ExpandedPiece& piece) {
          require_single_window(outputs.user.get_shape(),
                                {piece.location.first_state, piece.location.row_count}, piece.states);
          pieces.push_back({piece.location, digest_table(piece.states, piece.table)});
          totals_.output_digest += pieces.back().digest;
        });
    return pieces;
  }

  /// Collective.
  Buffer<VerifiedPiece> add_state_maps(const Dataset& column, const Shape& output_shape,
                                       const CheckedColumn& user_states,
                                       const CheckedColumn& user_output_states) {
    const Shard& shard = user_states.get_shard();
    Buffer<StateId> output_states = read_column<StateId>(shard, task_.renumbering.internal_state_map);
    user_output_states.map_states(output_states);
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

  /// Collective. Returns the totals of all ranks.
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
  MultisetHash hash_user_rows(std::string_view step_name, const PieceRange& range,
                              absl::FunctionRef<void(const ExpandedPiece&)> visit) const {
    MultisetHash hash;
    RowSetCodec codec(range.get_shape());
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
  MultisetHash hash_internal_rows(std::string_view step_name, const PieceRange& range,
                                  const CheckedColumn* user_states) const {
    MultisetHash hash;
    RowSetCodec codec(range.get_shape());
    const auto hash_batch = [&](std::span<const Piece> pieces) {
      std::vector<PackedRows> packed_pieces;
      Buffer<StateId> states;  // For each piece, those of its rows and then those of its patches.
      for (const Piece& piece : pieces) {
        const PackedRowSet& set = codec.decode_piece(piece);
        states.append(set.states);
        states.append(set.rows.patch_targets);
        packed_pieces.push_back(set.rows);
      }
      if (user_states != nullptr) user_states->map_states(states);
      Buffer<std::uint32_t> table;
      for (std::span<const StateId> remaining = states; const PackedRows& packed : packed_pieces) {
        expand_table(packed, remaining.subspan(packed.get_row_count(), packed.patch_targets.size()), table);
        hasher_.add_rows(remaining.first(packed.get_row_count()), table, hash);
        remaining = remaining.subspan(packed.get_row_count() + packed.patch_targets.size());
      }
    };
    range.visit_batches(step_name, hash_batch);
    return hash;
  }

  const Shard& shard_;
  const RenumberingTask& task_;
  MultisetHasher hasher_;
  RangePair inputs_;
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
    const verify::CheckedColumn user_states(checked_shard, shard.shape, renumbering.user_states,
                                            task.batch_state_count);
    const verify::CheckedColumn user_output_states(checked_shard, renumbering.internal_output.shape,
                                                   renumbering.user_output_states, task.batch_state_count);
    const verify::RangePair outputs(checked_shard, renumbering.internal_output, output, task.batch_row_count);

    verify::RenumberingCheck check(checked_shard, task);
    result.pieces.state_map = check.add_state_maps(state_map, output.shape, user_states, user_output_states);
    // The input is usually cached. So half of a node's ranks compute while the others wait for the output.
    if (shard.rank % 2 == 0) check.add_inputs(&user_states);
    result.pieces.rows = check.add_outputs(outputs, user_output_states);
    if (shard.rank % 2 == 1) check.add_inputs(&user_states);
    const verify::RenumberingTotals totals = check.compare_totals();
    result.digest = digest_shape(output.shape) + totals.output_digest;
    result.state_map_digest = totals.state_map_digest;
    result.reachable_state_count = totals.reachable_state_count;
  });
  return result;
}

}  // namespace dfamin
