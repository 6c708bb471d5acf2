#include "verify/renumbering.h"

#include "automaton/output_windows.h"
#include "rows/row_codec.h"
#include "rows/row_digest.h"
#include "rows/row_set.h"
#include "shard/piece_range.h"
#include "shard/piece_tasks.h"
#include "shard/state_mapping.h"
#include "verify/checks/numbering.h"
#include "verify/failure_propagation.h"
#include "verify/kernels/checked_lookup.h"
#include "verify/kernels/multiset_hash.h"
#include "verify/kernels/row_hashes.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace verify {
namespace {

/// The automata whose rows are hashed. A copy has only the first two.
enum AutomatonIndex : std::uint32_t { kInternalInput, kUserInput, kInternalOutput, kUserOutput };
constexpr std::array kAutomatonIndexes{kInternalInput, kUserInput, kInternalOutput, kUserOutput};

constexpr bool is_internal(AutomatonIndex index) {
  return index == kInternalInput || index == kInternalOutput;
}

/// One rank's terms of what the checks compare.
struct RenumberingTotals {
  RenumberingTotals operator+(const RenumberingTotals& other) const {
    RenumberingTotals sum{internal_state_map + other.internal_state_map,
                          user_state_map + other.user_state_map,
                          piece_balance + other.piece_balance,
                          input_checksum + other.input_checksum,
                          output_digest + other.output_digest,
                          state_map_digest + other.state_map_digest,
                          reachable_state_count + other.reachable_state_count,
                          std::min(min_window_count, other.min_window_count),
                          std::max(max_window_count, other.max_window_count)};
    sum.internal_digests = {internal_digests.input + other.internal_digests.input,
                            internal_digests.output + other.internal_digests.output,
                            internal_digests.state_map + other.internal_digests.state_map};
    std::ranges::transform(rows, other.rows, sum.rows.begin(), std::plus());
    return sum;
  }

  MultisetHash internal_state_map, user_state_map;
  std::uint64_t piece_balance = 0;  ///< hash_location of the located pieces, less that of the hashed ones.
  std::uint64_t input_checksum = 0;
  std::uint64_t output_digest = 0;
  std::uint64_t state_map_digest = 0;
  std::uint64_t reachable_state_count = 0;
  std::uint32_t min_window_count = UINT32_MAX;
  std::uint32_t max_window_count = 0;
  std::array<MultisetHash, kAutomatonIndexes.size()> rows;  ///< All in the user's numbering.
  QuotientDigests internal_digests;                         ///< Without the terms of the shapes.
};

std::uint64_t hash_location(AutomatonIndex automaton, const PieceLocation& piece) {
  return mix_bits(mix_bits(automaton) + piece.first_state);
}

/// This rank's pieces of a stored column of states.
struct LoadedColumn {
  std::vector<PieceLocation> pieces;
  Buffer<StateId> values;
};

/// Collective. `datasets[i]` has a value for each state of `shards[i]`.
std::vector<LoadedColumn> load_columns(std::span<const Shard* const> shards,
                                       std::span<const Dataset* const> datasets) {
  const auto get_rank = [&](std::size_t index, StateNumber state) {
    return shards[index]
        ->placement.locate_state(std::min<StateNumber>(state, shards[index]->shape.state_count - 1))
        .rank;
  };
  std::vector<LoadedColumn> columns;
  std::vector<PieceLocation> all_pieces;
  for (std::vector<PieceLocation>& pieces : distribute_pieces(*shards[0], datasets, get_rank)) {
    require_chunk_coverage(*shards[columns.size()], pieces);
    all_pieces.insert(all_pieces.end(), pieces.begin(), pieces.end());
    columns.push_back({std::move(pieces)});
  }
  std::vector<SharedBytes> contents = read_pieces(shards[0]->store, all_pieces);
  for (auto content = contents.begin(); LoadedColumn & column : columns) {
    for (const PieceLocation& piece : column.pieces)
      column.values.append(decode_column_piece(piece, std::exchange(*content++, {}).bytes, sizeof(StateId))
                               .reinterpret_as<StateId>());
  }
  return columns;
}

/// A stored column of states. It has its own lookups, because a fault in those of StateMapping, which the
/// renumbering uses, could cancel.
class CheckedColumn {
 public:
  /// Collective. A collective operation must follow the last lookup.
  CheckedColumn(const Shard& shard, const Shape& shape, std::size_t batch_size)
      : mapping_(shard, shape, batch_size),
        lookup_(get_shard(), mapping_.get_array().get_memory()),
        batch_size_(batch_size) {}

  const Shard& get_shard() const { return mapping_.get_shard(); }
  /// Collective.
  void set_local_values(std::span<const StateId> values) { mapping_.set_local_values(values); }

  /// As StateMapping::map_states.
  void map_states(std::span<StateId> states) const {
    const StateCount state_count = get_shard().shape.state_count;
    for (std::size_t batch_count = states.size() / batch_size_ + 1; batch_count > 0; --batch_count) {
      Buffer<StateId> keys(states.first(states.size() / batch_count));
      std::ranges::replace(keys, kNoState, StateId{0});
      if (!keys.empty() && std::ranges::max(keys) >= state_count)
        fail_check("renumbering: state is {}, expected less than {}", std::ranges::max(keys), state_count);
      const Buffer<StateId> values = lookup_.fetch_values(keys);
      for (std::size_t index = 0; index < keys.size(); ++index)
        states[index] = states[index] == kNoState ? kNoState : values[index];
      states = states.subspan(keys.size());
    }
  }

 private:
  StateMapping mapping_;
  ColumnLookup lookup_;
  std::size_t batch_size_;
};

class RenumberingCheck {
 public:
  /// Collective. `automata` are in the order of AutomatonIndex. A null column is the identity.
  RenumberingCheck(const Shard& shard, const RenumberingTask& task,
                   std::span<const StoredAutomaton* const> automata, CheckedColumn* user_states = nullptr,
                   CheckedColumn* user_output_states = nullptr)
      : shard_(shard),
        task_(task),
        user_states_(user_states),
        user_output_states_(user_output_states),
        hasher_(shard.communicator, shard.shape.symbol_count),
        ranges_(PieceRange::locate_automata(shard, automata, kMaxStateCount)) {
    for (const StoredAutomaton* automaton : automata) codecs_.emplace_back(automaton->shape);
    for (std::size_t internal = 0; internal < automata.size(); internal += 2) {
      const Shape& actual = automata[internal]->shape;
      const Shape& expected = automata[internal + 1]->shape;
      if (actual.state_count != expected.state_count || actual.symbol_count != expected.symbol_count) {
        fail_check("renumbering: an internal automaton has {} states and {} symbols, expected {} and {}",
                   actual.state_count, actual.symbol_count, expected.state_count, expected.symbol_count);
      }
    }
  }

  /// Collective. Loads both permutations too.
  Buffer<VerifiedPiece> add_state_maps(const Dataset& state_map_column) {
    const Renumbering& renumbering = task_.renumbering;
    const Shard& shard = user_states_->get_shard();
    std::vector<LoadedColumn> columns =
        load_columns(std::array{&user_output_states_->get_shard(), &shard, &shard, &shard},
                     std::array{&renumbering.user_output_states, &renumbering.user_states,
                                &renumbering.internal_state_map, &state_map_column});
    const Buffer<StateId>& user_states = columns[1].values;
    Buffer<StateId>& output_states = columns[2].values;
    const LoadedColumn& state_map = columns[3];
    user_output_states_->set_local_values(std::exchange(columns[0], {}).values);
    user_states_->set_local_values(user_states);
    check_numbering(shard, ranges_[kUserOutput].get_shape(), state_map.values);
    totals_.reachable_state_count = state_map.values.size() - std::ranges::count(state_map.values, kNoState);

    for (std::span<const StateId> remaining = output_states; const PieceLocation& piece : columns[2].pieces) {
      totals_.internal_digests.state_map +=
          digest_state_map(piece.first_state, remaining.first(piece.row_count));
      remaining = remaining.subspan(piece.row_count);
    }
    user_output_states_->map_states(output_states);
    hasher_.add_pairs(user_states, output_states, totals_.internal_state_map);
    Buffer<VerifiedPiece> pieces;
    for (std::span<const StateId> remaining = state_map.values;
         const PieceLocation& piece : state_map.pieces) {
      const std::span<const StateId> values = remaining.first(piece.row_count);
      remaining = remaining.subspan(piece.row_count);
      hasher_.add_pairs(list_states(piece.first_state, piece.row_count), values, totals_.user_state_map);
      pieces.push_back({piece, digest_state_map(piece.first_state, values)});
      totals_.state_map_digest += pieces.back().digest;
    }
    return pieces;
  }

  /// Collective. Hashes the rows of all automata. Returns the pieces of the user's output that this rank has
  /// hashed.
  Buffer<VerifiedPiece> add_rows() {
    StateId start_state = to_id(task_.internal_input.shape.start_state);
    if (user_states_ != nullptr) user_states_->map_states({&start_state, 1});
    if (start_state != shard_.shape.start_state)
      fail_check("renumbering: the start state is {}, expected {}", start_state, shard_.shape.start_state);
    std::vector<PieceTask> tasks = list_tasks();
    for (const PieceTask& task : tasks)
      totals_.piece_balance += hash_location(get_automaton(task), task.pieces[0].location);
    Step step{"checking rows", 0, tasks.size()};
    const auto decode_piece = [&](const PieceTask& task, std::size_t /*index*/, ByteSpan encoded,
                                  PackedRows& rows) {
      const AutomatonIndex automaton = get_automaton(task);
      const PieceLocation& location = task.pieces[0].location;
      const PackedRowSet& set =
          codecs_[automaton].decode_piece({location.first_state, location.row_count, {.bytes = encoded}});
      // The user's rows need no lookups, and so no batch.
      if (!is_internal(automaton)) return hash_user_piece(automaton, location, set);
      if (is_permuted_piece(encoded))
        fail_check("renumbering: the internal piece at state {} is permuted", location.first_state);
      rows = set.rows;
    };
    const auto process_batch = [&](std::span<const PieceTask> batch) {
      hash_internal_pieces(kInternalInput, batch, user_states_);
      hash_internal_pieces(kInternalOutput, batch, user_output_states_);
      step.done_count = std::min<std::uint64_t>(step.done_count + batch.size(), step.total_count);
      shard_.report_step(step);
    };
    shard_.report_step(step);
    run_piece_tasks(shard_, std::move(tasks),
                    {.decode_piece = decode_piece,
                     .process_batch = process_batch,
                     .max_batch_patch_count = task_.batch_state_count,
                     .min_batch_count = kMinBatchCount});
    return std::move(output_pieces_);
  }

  /// Collective. Returns the totals of all ranks.
  RenumberingTotals compare_totals() const {
    const RenumberingTotals totals = all_reduce_value(shard_.communicator, totals_);
    if (totals.piece_balance != 0) fail_check("renumbering: a piece was not hashed exactly once");
    if (totals.input_checksum != task_.renumbering.user_input_checksum) {
      fail_check("the stored input has checksum {:016x}, expected {:016x}", totals.input_checksum,
                 task_.renumbering.user_input_checksum);
    }
    if (totals.min_window_count < totals.max_window_count)
      fail_check("renumbering: output pieces have the window counts {} and {}", totals.min_window_count,
                 totals.max_window_count);
    if (totals.user_state_map != totals.internal_state_map)
      fail_check("renumbering: the state map does not correspond to the internal one");
    if (totals.rows[kUserInput] != totals.rows[kInternalInput])
      fail_check("renumbering: the input does not correspond to the internal one");
    if (totals.rows[kUserOutput] != totals.rows[kInternalOutput])
      fail_check("renumbering: the output does not correspond to the internal one");
    compare_internal_digests(totals.internal_digests);
    return totals;
  }

 private:
  /// Ties the internal datasets to those that verify_quotient has read, perhaps in another epoch.
  void compare_internal_digests(const QuotientDigests& sums) const {
    const auto compare_digest = [](const char* name, std::uint64_t actual, std::uint64_t expected) {
      if (actual != expected)
        fail_check("renumbering: the internal {} has digest {:016x}, but the verified one {:016x}", name,
                   actual, expected);
    };
    const QuotientDigests& verified = task_.renumbering.internal_digests;
    compare_digest("input", digest_shape(task_.internal_input.shape) + sums.input, verified.input);
    if (user_output_states_ == nullptr) return;
    compare_digest("output", digest_shape(ranges_[kInternalOutput].get_shape()) + sums.output,
                   verified.output);
    compare_digest("state map", sums.state_map, verified.state_map);
  }

  /// A batch of internal rows then has at most about half of a rank's share of an automaton.
  static constexpr std::size_t kMinBatchCount = 8;

  static AutomatonIndex get_automaton(const PieceTask& task) { return task.get_column<AutomatonIndex>(0)[0]; }

  /// Returns a task for each piece. The internal ones come first, which leaves those without lookups to
  /// thieves. The user's input is usually cached, so it alternates with the output, which is read meanwhile.
  std::vector<PieceTask> list_tasks() const {
    std::vector<PieceTask> tasks;
    for (const AutomatonIndex& automaton : std::span(kAutomatonIndexes).first(ranges_.size())) {
      for (const PieceLocation& piece : ranges_[automaton].get_locations())
        tasks.emplace_back(PieceTask{piece.first_state, {{piece}}}).add_column(std::span(&automaton, 1));
    }
    std::ranges::stable_sort(tasks, {}, [&](const PieceTask& task) {
      const AutomatonIndex automaton = get_automaton(task);
      return is_internal(automaton)
                 ? -1
                 : static_cast<double>(task.first_state) / ranges_[automaton].get_shape().state_count;
    });
    return tasks;
  }

  /// Returns the checksum of a piece of an input, or the digest of one of an output, in its own numbering.
  /// `row_states` and `patch_targets` are in the user's.
  std::uint64_t hash_piece(AutomatonIndex automaton, const PieceLocation& location, const PackedRows& rows,
                           std::span<const StateId> own_states, std::span<const StateId> row_states,
                           std::span<const StateId> patch_targets) {
    std::uint64_t sum = 0;
    const RowWalk walk(rows);
    Buffer<LinearHash> hashes(rows.get_row_count());
    if (automaton == kUserInput || automaton == kInternalInput) {
      sum = hash_and_checksum_rows(walk, own_states, patch_targets, hasher_.get_linear_hasher(), hashes);
    } else {
      hash_rows(walk, patch_targets, hasher_.get_linear_hasher(), hashes);
      sum = digest_piece(walk, ranges_[automaton].get_shape(), own_states, shard_.profile.digest_formula);
    }
    hasher_.add_rows(row_states, hashes, totals_.rows[automaton]);
    totals_.piece_balance -= hash_location(automaton, location);
    return sum;
  }

  void hash_user_piece(AutomatonIndex automaton, const PieceLocation& location, const PackedRowSet& set) {
    const std::uint64_t sum =
        hash_piece(automaton, location, set.rows, set.states, set.states, set.rows.patch_targets);
    if (automaton == kUserInput) {
      totals_.input_checksum += sum;
      return;
    }
    OutputWindows(ranges_[kUserOutput].get_shape(), set.window_count)
        .require_single_window(location.first_state, set);
    totals_.min_window_count = std::min(totals_.min_window_count, set.window_count);
    totals_.max_window_count = std::max(totals_.max_window_count, set.window_count);
    output_pieces_.push_back({location, sum});
    totals_.output_digest += output_pieces_.back().digest;
  }

  /// Hashes the rows of `automaton` in `batch` as they are in the numbering `user_states`, unless that is
  /// null.
  void hash_internal_pieces(AutomatonIndex automaton, std::span<const PieceTask> batch,
                            const CheckedColumn* user_states) {
    std::vector<const TaskPiece*> pieces;
    Buffer<StateId> states;  // For each piece, those of its rows and then those of its patches.
    for (const PieceTask& task : batch) {
      if (get_automaton(task) != automaton) continue;
      const TaskPiece* piece = pieces.emplace_back(task.pieces.data());
      states.append(list_states(piece->location.first_state, piece->location.row_count));
      states.append(piece->rows->patch_targets);
    }
    if (user_states != nullptr && !states.empty()) user_states->map_states(states);
    for (std::span<const StateId> remaining = states; const TaskPiece* piece : pieces) {
      const std::size_t row_count = piece->location.row_count;
      const std::size_t patch_count = piece->rows->patch_targets.size();
      (automaton == kInternalInput ? totals_.internal_digests.input : totals_.internal_digests.output) +=
          hash_piece(automaton, piece->location, *piece->rows,
                     list_states(piece->location.first_state, row_count), remaining.first(row_count),
                     remaining.subspan(row_count, patch_count));
      remaining = remaining.subspan(row_count + patch_count);
    }
  }

  const Shard& shard_;
  const RenumberingTask& task_;
  CheckedColumn* user_states_;
  CheckedColumn* user_output_states_;
  MultisetHasher hasher_;
  std::vector<PieceRange> ranges_;
  std::vector<RowSetCodec> codecs_;
  Buffer<VerifiedPiece> output_pieces_;
  RenumberingTotals totals_;
};

}  // namespace
}  // namespace verify

std::uint64_t verify_copy(const Shard& shard, const RenumberingTask& task) {
  std::uint64_t input_digest = digest_shape(shard.shape);
  verify::run_with_failure_propagation(shard, [&](const Shard& checked_shard) {
    verify::RenumberingCheck check(checked_shard, task,
                                   std::array{&task.internal_input, &task.renumbering.user_input});
    check.add_rows();
    input_digest += check.compare_totals().input_checksum;
  });
  return input_digest;
}

VerifiedResult verify_renumbering(const Shard& shard, const RenumberingTask& task,
                                  const StoredAutomaton& output, const Dataset& state_map) {
  VerifiedResult result;
  verify::run_with_failure_propagation(shard, [&](const Shard& checked_shard) {
    const Renumbering& renumbering = task.renumbering;
    shard.report_step({"checking the state map"});
    verify::CheckedColumn user_states(checked_shard, shard.shape, task.batch_state_count);
    verify::CheckedColumn user_output_states(checked_shard, renumbering.internal_output.shape,
                                             task.batch_state_count);
    verify::RenumberingCheck check(
        checked_shard, task,
        std::array{&task.internal_input, &renumbering.user_input, &renumbering.internal_output, &output},
        &user_states, &user_output_states);
    result.pieces.state_map = check.add_state_maps(state_map);
    result.pieces.rows = check.add_rows();
    const verify::RenumberingTotals totals = check.compare_totals();
    result.digest = digest_shape(output.shape) + totals.output_digest;
    result.state_map_digest = totals.state_map_digest;
    result.reachable_state_count = totals.reachable_state_count;
    result.input_digest = digest_shape(shard.shape) + totals.input_checksum;
  });
  return result;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
