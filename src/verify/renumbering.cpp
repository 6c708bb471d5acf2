#include "verify/renumbering.h"

#include <map>

#include "automaton/output_windows.h"
#include "rows/row_codec.h"
#include "rows/row_digest.h"
#include "rows/row_set.h"
#include "shard/piece_range.h"
#include "shard/piece_tasks.h"
#include "verify/checks/numbering.h"
#include "verify/context.h"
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

/// Returns the values of each of `columns`, which has a rank's pieces.
std::vector<Buffer<StateId>> load_columns(const Shard& shard,
                                          std::span<const std::vector<PieceLocation>> columns) {
  std::vector<Buffer<StateId>> values;
  for (Bytes& column : read_located_columns(shard, columns, sizeof(StateId)))
    values.push_back(std::move(column).reinterpret_as<StateId>());
  return values;
}

/// The user's number of each state of an internal automaton. It has its own lookups, because a fault in those
/// of the renumbering could cancel.
class UserNumbers {
 public:
  /// Collective. `local_values` is by LocalIndex. With a `layout`, it has each output state at its slot. An
  /// exchange must precede the first lookup, and follow the last.
  UserNumbers(const Shard& shard, Buffer<StateId> local_values, std::size_t batch_size,
              const OutputLayout* layout = nullptr)
      : shard_(shard),
        layout_(layout),
        batch_size_(batch_size),
        values_(shard, std::move(local_values)),
        lookup_(shard, values_.get_memory()) {}

  /// Returns the numbers of the states of `piece`, which are within one chunk or range of this rank.
  std::span<const StateId> select_piece(const PieceLocation& piece) const {
    const StateId slot = find_slot(to_id(piece.first_state));
    const LocalIndex index = shard_.placement.locate_state(slot).index;
    const Chunk& chunk = shard_.chunks.at(index >> shard_.chunk_bits);
    return values_.select_chunk(chunk).subspan(slot - chunk.first_state, piece.row_count);
  }

  /// Replaces each of `states` by its number.
  void map_states(std::span<StateId> states) const {
    for (std::size_t batch_count = states.size() / batch_size_ + 1; batch_count > 0; --batch_count) {
      const std::span<StateId> batch = states.first(states.size() / batch_count);
      for (StateId& state : batch) state = find_slot(state);
      std::ranges::copy(lookup_.fetch_values(batch), batch.begin());
      states = states.subspan(batch.size());
    }
  }

 private:
  StateId find_slot(StateId state) const {
    const StateNumber state_count =
        layout_ == nullptr ? shard_.shape.state_count : layout_->get_shape().state_count;
    if (state >= state_count)
      fail_check("renumbering: state is {}, expected less than {}", state, state_count);
    if (layout_ == nullptr) return state;
    const StateNumber slot = layout_->find_slot(state);
    if (slot >= shard_.shape.state_count) fail_check("renumbering: output state {} has no slot", state);
    return to_id(slot);
  }

  const Shard& shard_;
  const OutputLayout* layout_;
  std::size_t batch_size_;
  InputArray<StateId> values_;
  ColumnLookup lookup_;
};

class RenumberingCheck {
 public:
  /// Collective. `automata` are in the order of AutomatonIndex. `columns` are indexed by input state.
  RenumberingCheck(const Shard& shard, const RenumberingTask& task,
                   std::span<const StoredAutomaton* const> automata, std::span<const Dataset* const> columns)
      : shard_(shard), task_(task), hasher_(shard.communicator, shard.shape.symbol_count) {
    for (const StoredAutomaton* automaton : automata) {
      shapes_.push_back(automaton->shape);
      codecs_.emplace_back(automaton->shape);
    }
    for (std::size_t internal = 0; internal < automata.size(); internal += 2) {
      const Shape& actual = shapes_[internal];
      const Shape& expected = shapes_[internal + 1];
      if (actual.state_count != expected.state_count || actual.symbol_count != expected.symbol_count) {
        fail_check("renumbering: an internal automaton has {} states and {} symbols, expected {} and {}",
                   actual.state_count, actual.symbol_count, expected.state_count, expected.symbol_count);
      }
    }
    locate_pieces(automata, columns);
  }

  /// Collective. The `columns` of the constructor are the user's states, the internal state map and the
  /// user's. Loads both permutations too. Returns the pieces of the user's state map.
  Buffer<VerifiedPiece> add_state_maps() {
    std::vector<Buffer<StateId>> columns = load_columns(shard_, column_pieces_);
    Buffer<StateId>& output_states = columns[1];
    const Buffer<StateId>& state_map = columns[2];
    load_user_output_states(output_states);
    user_states_.emplace(shard_, std::move(columns[0]), task_.batch_state_count);
    check_numbering(shard_, shapes_[kUserOutput], state_map);
    totals_.reachable_state_count = state_map.size() - std::ranges::count(state_map, kNoState);

    visit_column(column_pieces_[1], output_states,
                 [&](const PieceLocation& piece, std::span<const StateId> values) {
                   totals_.internal_digests.state_map += digest_state_map(piece.first_state, values);
                 });
    map_state_map(output_states);
    visit_column(column_pieces_[1], output_states,
                 [&](const PieceLocation& piece, std::span<const StateId> values) {
                   hasher_.add_pairs(user_states_->select_piece(piece), values, totals_.internal_state_map);
                 });
    Buffer<VerifiedPiece> pieces;
    visit_column(
        column_pieces_[2], state_map, [&](const PieceLocation& piece, std::span<const StateId> values) {
          hasher_.add_pairs(list_states(piece.first_state, piece.row_count), values, totals_.user_state_map);
          pieces.push_back({piece, digest_state_map(piece.first_state, values)});
          totals_.state_map_digest += pieces.back().digest;
        });
    return pieces;
  }

  /// Collective. Hashes the rows of all automata. Returns the pieces of the user's output that this rank has
  /// hashed.
  Buffer<VerifiedPiece> add_rows() {
    StateId start_state = to_id(task_.internal_input.shape.start_state);
    if (user_states_) user_states_->map_states({&start_state, 1});
    if (start_state != shard_.shape.start_state)
      fail_check("renumbering: the start state is {}, expected {}", start_state, shard_.shape.start_state);
    std::vector<PieceTask> tasks = list_tasks();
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
      hash_internal_pieces(kInternalInput, batch);
      hash_internal_pieces(kInternalOutput, batch);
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
  /// A task has its automaton, and if that is renumbered, the user's number of each of its states.
  enum Column : std::uint8_t { kAutomaton, kUserStates };

  /// Collective. Locates all pieces but those of the internal output. The internal input and the `columns` go
  /// to the owners of their chunks, and the user's input to the ranks that have shuffled and cached it. A
  /// piece of the user's output stays with the others of its segment: a range of positions has a small piece
  /// of every rank.
  void locate_pieces(std::span<const StoredAutomaton* const> automata,
                     std::span<const Dataset* const> columns) {
    const bool has_output = automata.size() > kUserOutput;
    std::vector<const Dataset*> datasets{&automata[kUserInput]->rows};
    std::vector<PositionRanges> ranges{{shard_, shapes_[kUserInput].state_count}};
    if (has_output) {
      datasets.insert(datasets.end(), 2, &automata[kUserOutput]->rows);
      ranges.emplace_back(shard_, shapes_[kUserOutput].state_count);
    }
    const std::size_t first_owned = datasets.size();
    datasets.push_back(&automata[kInternalInput]->rows);
    datasets.insert(datasets.end(), columns.begin(), columns.end());
    auto pieces = distribute_pieces(shard_, datasets, [&](std::size_t dataset, StateNumber state) {
      if (dataset < ranges.size()) return ranges[dataset].find_owner(state);
      return dataset < first_owned ? shard_.rank : find_piece_owner(shard_, state);
    });

    std::vector<RangePieces> covering_pieces{{shapes_[kUserInput].state_count, pieces[0]}};
    if (has_output) covering_pieces.push_back({shapes_[kUserOutput].state_count, pieces[1]});
    require_position_coverage(shard_, covering_pieces);
    for (const auto& owned_pieces : std::span(pieces).subspan(first_owned))
      require_chunk_coverage(shard_, owned_pieces);
    column_pieces_.assign(pieces.begin() + static_cast<std::ptrdiff_t>(first_owned) + 1, pieces.end());
    expect_pieces(kUserInput, row_pieces_[kUserInput] = pieces[0]);
    expect_pieces(kInternalInput, row_pieces_[kInternalInput] = pieces[first_owned]);
    if (!has_output) return;
    expect_pieces(kUserOutput, pieces[1]);
    std::ranges::sort(row_pieces_[kUserOutput] = pieces[2], {}, [](const PieceLocation& piece) {
      return std::pair(piece.range.segment.locator, piece.range.offset);
    });
  }

  /// Some rank has to hash each of `pieces`, whose coverage has been checked.
  void expect_pieces(AutomatonIndex automaton, std::span<const PieceLocation> pieces) {
    for (const PieceLocation& piece : pieces) totals_.piece_balance += hash_location(automaton, piece);
  }

  /// Collective. A rank gets the numbers and the internal rows of the output states whose smallest members it
  /// owns, by the `internal_state_map`. It has cached both, and most of its states map to them.
  void load_user_output_states(std::span<const StateId> internal_state_map) {
    const OutputLayout& layout = layout_.emplace(shard_, internal_state_map);
    const StateNumber state_count = shapes_[kInternalOutput].state_count;
    if (layout.get_shape().state_count != state_count || state_count == 0) {
      fail_check("renumbering: the internal state map has {} output states, expected {}",
                 layout.get_shape().state_count, state_count);
    }
    const Renumbering& renumbering = task_.renumbering;
    auto pieces = distribute_pieces(
        shard_, std::array{&renumbering.user_output_states, &renumbering.internal_output.rows},
        [&](std::size_t /*dataset*/, StateNumber state) {
          return layout.find_owner(std::min(state, state_count - 1)).owner;
        });
    for (const auto& owned_pieces : pieces) require_range_coverage(layout.get_ranges(), owned_pieces);
    expect_pieces(kInternalOutput, row_pieces_[kInternalOutput] = pieces[1]);

    const Buffer<StateId> numbers = std::move(load_columns(shard_, std::span(pieces).first(1))[0]);
    Buffer<StateId> slots(shard_.local_state_count, kNoState);
    for (const Chunk* range = layout.get_ranges().data(); const Chunk& chunk : shard_.chunks) {
      if (range->state_count > chunk.state_count)
        fail_check("renumbering: the internal state map skips output states at state {}", chunk.first_state);
      std::copy_n(numbers.data() + range->first_index, range->state_count, &slots[chunk.first_index]);
      ++range;
    }
    user_output_states_.emplace(shard_, std::move(slots), task_.batch_state_count, &layout);
  }

  /// Replaces each entry but kNoState of this rank's `internal_state_map` by the user's number.
  void map_state_map(std::span<StateId> internal_state_map) const {
    Buffer<StateId> remote_states;
    Buffer<LocalCount> remote_indexes;
    const auto map_remote_states = [&] {
      user_output_states_->map_states(remote_states);
      for (std::size_t index = 0; index < remote_states.size(); ++index)
        internal_state_map[remote_indexes[index]] = remote_states[index];
      remote_states.clear();
      remote_indexes.clear();
    };
    for (const Chunk* range = layout_->get_ranges().data(); const Chunk& chunk : shard_.chunks) {
      std::span<const StateId> numbers;
      if (range->state_count != 0)
        numbers = user_output_states_->select_piece({range->first_state, range->state_count});
      for (LocalCount index = chunk.first_index; index < chunk.first_index + chunk.state_count; ++index) {
        StateId& state = internal_state_map[index];
        if (state - range->first_state < numbers.size()) {
          state = numbers[state - range->first_state];
        } else if (state != kNoState) {
          remote_states.push_back(state);
          remote_indexes.push_back(index);
        }
      }
      if (remote_states.size() + chunk.state_count > task_.batch_state_count) map_remote_states();
      ++range;
    }
    map_remote_states();
  }

  static void visit_column(std::span<const PieceLocation> pieces, std::span<const StateId> values,
                           auto visit) {
    for (const PieceLocation& piece : pieces) {
      visit(piece, values.first(piece.row_count));
      values = values.subspan(piece.row_count);
    }
  }

  /// Returns null for the identity.
  const UserNumbers* get_user_numbers(AutomatonIndex automaton) const {
    const std::optional<UserNumbers>& numbers =
        automaton == kInternalInput ? user_states_ : user_output_states_;
    return is_internal(automaton) && numbers ? &*numbers : nullptr;
  }

  /// Ties the internal datasets to those that verify_quotient has read, perhaps in another epoch.
  void compare_internal_digests(const QuotientDigests& sums) const {
    const auto compare_digest = [](const char* name, std::uint64_t actual, std::uint64_t expected) {
      if (actual != expected)
        fail_check("renumbering: the internal {} has digest {:016x}, but the verified one {:016x}", name,
                   actual, expected);
    };
    const QuotientDigests& verified = task_.renumbering.internal_digests;
    compare_digest("input", digest_shape(task_.internal_input.shape) + sums.input, verified.input);
    if (!user_output_states_) return;
    compare_digest("output", digest_shape(shapes_[kInternalOutput]) + sums.output, verified.output);
    compare_digest("state map", sums.state_map, verified.state_map);
  }

  /// A batch of internal rows then has at most about half of a rank's share of an automaton.
  static constexpr std::size_t kMinBatchCount = 8;

  static AutomatonIndex get_automaton(const PieceTask& task) {
    return task.get_column<AutomatonIndex>(kAutomaton)[0];
  }

  /// Returns a task for each piece. The internal ones come first, which leaves those without lookups to
  /// thieves. The user's input is usually cached, so it alternates with the output, which is read meanwhile.
  std::vector<PieceTask> list_tasks() const {
    std::multimap<double, PieceTask> ordered_tasks;
    for (const AutomatonIndex& automaton : kAutomatonIndexes) {
      const std::vector<PieceLocation>& pieces = row_pieces_[automaton];
      for (std::size_t index = 0; index < pieces.size(); ++index) {
        PieceTask task{pieces[index].first_state, {{pieces[index]}}};
        task.add_column(std::span(&automaton, 1));
        if (const UserNumbers* numbers = get_user_numbers(automaton))
          task.add_column(numbers->select_piece(pieces[index]));
        ordered_tasks.emplace(
            is_internal(automaton) ? -1 : static_cast<double>(index) / static_cast<double>(pieces.size()),
            std::move(task));
      }
    }
    std::vector<PieceTask> tasks;
    for (auto& [position, task] : ordered_tasks) tasks.push_back(std::move(task));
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
      sum = digest_piece(walk, shapes_[automaton], own_states, shard_.profile.digest_formula);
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
    OutputWindows(shapes_[kUserOutput], set.window_count).require_single_window(location.first_state, set);
    totals_.min_window_count = std::min(totals_.min_window_count, set.window_count);
    totals_.max_window_count = std::max(totals_.max_window_count, set.window_count);
    output_pieces_.push_back({location, sum});
    totals_.output_digest += output_pieces_.back().digest;
  }

  /// Hashes the rows of `automaton` in `batch` as they are in the user's numbering.
  void hash_internal_pieces(AutomatonIndex automaton, std::span<const PieceTask> batch) {
    std::vector<const PieceTask*> tasks;
    std::size_t patch_count = 0;
    for (const PieceTask& task : batch) {
      if (get_automaton(task) == automaton)
        patch_count += tasks.emplace_back(&task)->pieces[0].rows->patch_targets.size();
    }
    Buffer<StateId> targets;
    targets.reserve(patch_count);
    for (const PieceTask* task : tasks) targets.append(task->pieces[0].rows->patch_targets);
    const UserNumbers* numbers = get_user_numbers(automaton);
    if (numbers != nullptr && !targets.empty()) numbers->map_states(targets);
    for (std::span<const StateId> remaining = targets; const PieceTask* task : tasks) {
      const TaskPiece& piece = task->pieces[0];
      const Buffer<StateId> own_states = list_states(piece.location.first_state, piece.location.row_count);
      const std::span<const StateId> states =
          numbers == nullptr ? std::span(own_states) : task->get_column<StateId>(kUserStates);
      if (states.size() != own_states.size())
        fail_check("renumbering: a task has {} states, expected {}", states.size(), own_states.size());
      const std::span<const StateId> patch_targets = remaining.first(piece.rows->patch_targets.size());
      remaining = remaining.subspan(patch_targets.size());
      (automaton == kInternalInput ? totals_.internal_digests.input : totals_.internal_digests.output) +=
          hash_piece(automaton, piece.location, *piece.rows, own_states, states, patch_targets);
    }
  }

  const Shard& shard_;
  const RenumberingTask& task_;
  MultisetHasher hasher_;
  std::vector<Shape> shapes_;
  std::vector<RowSetCodec> codecs_;
  std::array<std::vector<PieceLocation>, kAutomatonIndexes.size()> row_pieces_;
  std::vector<std::vector<PieceLocation>> column_pieces_;
  // A copy has none of these three.
  std::optional<OutputLayout> layout_;
  std::optional<UserNumbers> user_states_;
  std::optional<UserNumbers> user_output_states_;
  Buffer<VerifiedPiece> output_pieces_;
  RenumberingTotals totals_;
};

}  // namespace
}  // namespace verify

std::uint64_t verify_copy(const Shard& shard, const RenumberingTask& task) {
  std::uint64_t input_digest = digest_shape(shard.shape);
  verify::run_with_failure_propagation(shard, [&](const Shard& checked_shard) {
    verify::RenumberingCheck check(checked_shard, task,
                                   std::array{&task.internal_input, &task.renumbering.user_input}, {});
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
    verify::RenumberingCheck check(
        checked_shard, task,
        std::array{&task.internal_input, &renumbering.user_input, &renumbering.internal_output, &output},
        std::array{&renumbering.user_states, &renumbering.internal_state_map, &state_map});
    result.pieces.state_map = check.add_state_maps();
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
