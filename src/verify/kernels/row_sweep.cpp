#include "verify/kernels/row_sweep.h"

#include "rows/row_codec.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// The stored rows that a rank checks in a few seconds.
constexpr std::size_t kMaxRangeBytes = 160 << 20;
/// A range of a resumed run has about this fraction of a rank's tasks at most.
constexpr std::size_t kResumedRangeDivisor = 8;

/// Checks the row count, and that all targets are below `shape.state_count`.
void decode_checked_rows(const PieceLocation& piece, ByteSpan encoded, const Shape& shape, PackedRows& rows) {
  decode_rows(encoded, shape.symbol_count, rows);
  if (rows.get_row_count() != piece.row_count) {
    fail_check("piece at state {} has {} rows, expected {}", piece.first_state, rows.get_row_count(),
               piece.row_count);
  }
  StateId max_target = 0;
  for (const StateId target : rows.patch_targets) max_target = std::max(max_target, target);
  if (max_target >= shape.state_count) {
    fail_check("piece at state {} has target {}, expected less than state_count {}", piece.first_state,
               max_target, shape.state_count);
  }
}

std::uint64_t hash_columns(StateNumber first_state, std::span<const TaskColumn> columns) {
  std::uint64_t hash = first_state;
  for (const TaskColumn& column : columns)
    hash = mix_bits(hash) + XXH3_64bits(column.bytes.data(), column.bytes.size());
  return hash;
}

/// The producer's tasks pass through the same queue, so a stolen task must prove that it is unchanged.
void append_column_hash(PieceTask& task) {
  task.columns.push_back({share_bytes(
      Buffer<std::uint64_t>{hash_columns(task.first_state, task.columns)}.reinterpret_as<std::byte>())});
}

void check_column_hash(const PieceTask& task) {
  const std::size_t count = task.columns.size() - 1;
  if (task.get_column<std::uint64_t>(count)[0] !=
      hash_columns(task.first_state, std::span(task.columns).first(count)))
    fail_check("the task of state {} changed when it was stolen", task.first_state);
}

/// In a sweep over the output, the column kInputCheck is empty, except for OutputCheck::make_extra_tasks.
bool is_extra_task(const PieceTask& task) { return !task.columns[kInputCheck].bytes.empty(); }

void add_extra_tasks(const OutputCheck& check, std::vector<PieceTask>& tasks) {
  static constexpr std::array<std::uint32_t, 1> kMarker{};
  for (PieceTask& task : check.make_extra_tasks()) {
    task.columns[kInputCheck].bytes = std::as_bytes(std::span(kMarker));
    tasks.push_back(std::move(task));
  }
  std::ranges::stable_sort(tasks, {}, &PieceTask::first_state);
}

class SweepRunner {
 public:
  SweepRunner(const Context& context, RowSweep sweep)
      : context_(context), sweep_(std::move(sweep)), is_input_sweep_(sweep_.check == kInputCheck) {}

  void run_ranges() {
    StateId position = context_.progress.get_position(sweep_.check);
    take_tasks(position);
    const TaskProcessor processor{std::bind_front(&SweepRunner::decode_piece, this),
                                  std::bind_front(&SweepRunner::process_batch, this),
                                  sweep_.batch_bytes / kBatchBytesPerPatch,
                                  append_column_hash,
                                  /*min_batch_count=*/1,
                                  sweep_.has_room_for_theft};
    while (position != kNoState) {
      report_position(position);
      position =
          to_id(std::ranges::min(exchange_summaries(context_.shard.communicator, {propose_range_end()}))[0]);
      run_piece_tasks(context_.shard, take_tasks(position), processor);
      sweep_.finish_range(position);
    }
  }

 private:
  StateId propose_range_end() const {
    if (!context_.task.save_progress) return kNoState;
    const std::size_t max_task_count =
        context_.task.is_resumed ? sweep_.tasks.size() / kResumedRangeDivisor + 1 : SIZE_MAX;
    std::size_t bytes = 0;
    std::size_t task_count = 0;
    for (const PieceTask& task : std::span(sweep_.tasks).subspan(next_task_)) {
      const bool is_full =
          bytes >= std::min(kMaxRangeBytes, context_.task.get_batch_bytes()) || task_count >= max_task_count;
      // Extra tasks can share their first state, and a range must not be empty.
      if (is_full && task.first_state != sweep_.tasks[next_task_].first_state) return to_id(task.first_state);
      ++task_count;
      for (const TaskPiece& piece : task.pieces) bytes += piece.location.range.size;
    }
    return kNoState;
  }

  std::vector<PieceTask> take_tasks(StateId end_state) {
    std::vector<PieceTask> tasks;
    for (; next_task_ < sweep_.tasks.size() && sweep_.tasks[next_task_].first_state < end_state; ++next_task_)
      tasks.push_back(std::move(sweep_.tasks[next_task_]));
    return tasks;
  }

  const Shape& get_shape(bool is_input) const {
    return is_input ? context_.shard.placement.get_shape() : context_.layout.get_shape();
  }

  bool is_input_piece(const PieceTask& task, std::size_t index) const {
    return is_input_sweep_ &&
           (index + 1 < task.pieces.size() || task.get_column<Chunk>(kOutputRangeColumn)[0].state_count == 0);
  }

  void report_position(StateId state) {
    reported_state_ = std::max(reported_state_, state);
    context_.progress.report_position(sweep_.check, reported_state_, get_shape(is_input_sweep_).state_count);
  }

  void decode_piece(const PieceTask& task, std::size_t index, ByteSpan encoded, PackedRows& rows) const {
    // Each run has checked all output pieces before the later sweeps.
    if (!is_input_sweep_) return decode_validated_rows(encoded, context_.shard.shape.symbol_count, rows);
    decode_checked_rows(task.pieces[index].location, encoded, get_shape(is_input_piece(task, index)), rows);
  }

  void process_batch(std::span<const PieceTask> tasks) {
    report_position(tasks[0].first_state);
    check_tasks(tasks, /*selects_extra=*/false);
    if (!is_input_sweep_) check_tasks(tasks, /*selects_extra=*/true);
  }

  /// Checks either the extra `tasks` or the others, as one batch.
  void check_tasks(std::span<const PieceTask> tasks, bool selects_extra) const {
    std::vector<RowPiece> pieces;
    std::size_t patch_count = 0;
    for (const PieceTask& task : tasks) {
      if (!is_input_sweep_ && is_extra_task(task) != selects_extra) continue;
      if (task.is_stolen) check_column_hash(task);
      for (std::size_t index = 0; index < task.pieces.size(); ++index) {
        const TaskPiece& piece = task.pieces[index];
        const bool is_input = is_input_piece(task, index);
        if (!is_input) context_.reader.retain_rows(piece);
        if (is_input != is_input_sweep_) continue;
        pieces.push_back({task, to_id(piece.location.first_state), *piece.rows, patch_count});
        patch_count += piece.rows->patch_targets.size();
      }
    }
    if (pieces.empty()) return;
    if (pieces.size() == 1) return sweep_.check_batch({pieces, {pieces[0].rows.patch_targets}});
    Buffer<StateId> patch_targets;
    patch_targets.reserve(patch_count);
    for (const RowPiece& piece : pieces) patch_targets.append(piece.rows.patch_targets);
    sweep_.check_batch({pieces, {patch_targets}});
  }

  const Context& context_;
  RowSweep sweep_;
  bool is_input_sweep_;
  std::size_t next_task_ = 0;
  StateId reported_state_ = 0;
};

/// Returns a task for each output piece of this rank for which `add_columns(range, task)` returns true.
std::vector<PieceTask> make_output_tasks(const Context& context,
                                         absl::FunctionRef<bool(const Chunk&, PieceTask&)> add_columns) {
  std::vector<PieceTask> tasks;
  for (const Chunk& range : context.layout.get_ranges()) {
    if (range.state_count == 0) continue;
    PieceTask task{range.first_state, {context.reader.get_output_piece(range)}};
    if (add_columns(range, task)) tasks.push_back(std::move(task));
  }
  return tasks;
}

/// Returns the size, per output state, of the arrays of the traces and of all jumps.
std::size_t count_certificate_bytes(const Quotient& quotient) {
  return (quotient.traces.pass_count == 0 ? 0 : kMaxHashPassCount * sizeof(TraceWord)) +
         quotient.jumps.size() * sizeof(JumpRecord);
}

}  // namespace

void sweep_rows(const Context& context, RowSweep sweep) {
  SweepRunner(context, std::move(sweep)).run_ranges();
}

// The arrays of all checks may replace half of a batch. Ranks that share arrays neither plan lookups nor wait
// long, so they would only need more memory.
OutputSweeps::OutputSweeps(const Context& context)
    : context_(context),
      shares_sweeps_(!shares_arrays(context.shard) &&
                     context.count_slices(2 * count_certificate_bytes(context.task.quotient)) == 1) {}

bool OutputSweeps::can_join_sweep(std::uint32_t number) const {
  const Progress& progress = context_.progress;
  return checks_.empty() ||
         (shares_sweeps_ && progress.get_position(number) == progress.get_position(checks_[0]->get_number()));
}

Totals OutputSweeps::run_checks() {
  const auto checks = std::exchange(checks_, {});
  const std::uint32_t last_number = checks.back()->get_number();
  const bool is_last_sweep = last_number == get_signature_check(context_.task.quotient);
  std::vector<PieceTask> tasks = make_output_tasks(context_, [&](const Chunk& range, PieceTask& task) {
    bool is_needed = false;
    for (const auto& check : checks) {
      task.columns.resize(check->get_number());
      is_needed |= check->add_columns(range, task);
    }
    return is_needed;
  });
  add_extra_tasks(*checks.back(), tasks);
  if (is_last_sweep) context_.reader.release_output_pieces();

  const auto check_batch = [&](const RowBatch& batch) {
    if (is_extra_task(batch.pieces[0].task)) return checks.back()->check_batch(batch);
    // The traces mostly need the network link, and the signatures the processor. So the ranks of a node
    // take opposite orders.
    for (std::size_t index = 0; index < checks.size(); ++index)
      checks[context_.shard.rank % 2 == 0 ? index : checks.size() - 1 - index]->check_batch(batch);
  };
  Progress& progress = context_.progress;
  std::optional<Totals> totals;
  std::vector<std::uint32_t> summed_checks(checks.size());
  std::ranges::transform(checks, summed_checks.begin(), &OutputCheck::get_number);
  if (is_last_sweep) summed_checks.pop_back();
  const auto finish_range = [&](StateId end_state) {
    totals = progress.finish_range(summed_checks, end_state);
    if (!progress.is_save_due() || (is_last_sweep && end_state == kNoState)) return;
    bool has_advanced = false;
    for (const auto& check : checks) has_advanced |= check->prepare_save(*totals, end_state);
    if (has_advanced) progress.save_state();
  };
  std::size_t batch_bytes = plan_memory(context_.shard, context_.task.get_batch_bytes()).sweep_batch_bytes;
  if (checks.size() > 1)
    batch_bytes -= count_certificate_bytes(context_.task.quotient) * context_.layout.get_local_count();
  sweep_rows(context_, {last_number, batch_bytes, std::move(tasks), check_batch, finish_range,
                        [&] { return checks.back()->has_room_for_theft(); }});
  if (!totals) totals = progress.reduce_totals();
  for (const auto& check : checks) check->check_totals(*totals);
  return *totals;
}

void visit_output_pieces(const Context& context, StateId end_state,
                         absl::FunctionRef<void(const TaskPiece&)> visit) {
  const auto is_selected = [&](const Chunk& range, PieceTask& /*task*/) {
    return context.shard.chunks[&range - context.layout.get_ranges().data()].first_state < end_state;
  };
  const auto decode_piece = [&](const PieceTask& task, std::size_t index, ByteSpan encoded,
                                PackedRows& rows) {
    decode_checked_rows(task.pieces[index].location, encoded, context.layout.get_shape(), rows);
  };
  const auto process_batch = [&](std::span<const PieceTask> tasks) {
    for (const PieceTask& task : tasks) {
      context.reader.retain_rows(task.pieces[0]);
      visit(task.pieces[0]);
    }
  };
  run_piece_tasks(context.shard, make_output_tasks(context, is_selected),
                  {decode_piece, process_batch, context.task.get_batch_bytes() / kBatchBytesPerPatch});
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
