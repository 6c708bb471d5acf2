#include "verify/progress.h"

#include <xxhash.h>

#include <random>

namespace dfamin::verify {
namespace {

constexpr std::uint32_t kProgressVersion = 5;

std::uint64_t fingerprint_task(const VerificationTask& task) {
  const Quotient& quotient = task.quotient;
  ByteWriter writer;
  writer.write_value(kProgressVersion);
  for (const Dataset* dataset : {&task.input.rows, &quotient.output.rows, &quotient.state_map,
                                 &quotient.lineage, &quotient.search_depths}) {
    writer.write_array(*dataset);
  }
  for (const JumpCertificate& jump : quotient.jumps) {
    writer.write_value(std::array{jump.round, static_cast<std::uint32_t>(jump.rule), jump.symbol});
    writer.write_array(jump.records);
  }
  writer.write_value(std::array<std::uint64_t, 2>{quotient.traces.seed, quotient.traces.pass_count});
  for (const Dataset& pass : quotient.traces.passes) writer.write_array(pass);
  const Bytes bytes = writer.take_bytes();
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace

Progress::Progress(const Shard& shard, const VerificationTask& task) : shard_(shard), task_(task) {
  if (shard.rank == 0) restore_or_initialize();
  header_ = broadcast_records<Header>(shard.communicator, {header_})[0];
}

void Progress::restore_or_initialize() {
  std::random_device entropy;
  header_ = {fingerprint_task(task_), std::uniform_int_distribution<std::uint64_t>()(entropy)};
  if (task_.saved_progress.empty()) return;
  ByteReader reader(task_.saved_progress);
  const auto saved_header = reader.read_value<Header>();
  if (saved_header.task_fingerprint != header_.task_fingerprint) return;
  header_ = saved_header;
  totals = reader.read_value<Totals>();
  unproved_states = reader.read_array<Dataset>();
  key_segments = reader.read_array<std::vector<SegmentRef>>();
}

StateId Progress::get_resume_state(std::uint32_t sweep) const {
  if (sweep == header_.sweep) return header_.end_state;
  return sweep < header_.sweep ? kNoState : 0;
}

bool Progress::is_save_due(double interval_fraction) const {
  const auto elapsed_time = std::chrono::steady_clock::now() - last_save_time_;
  return is_true_on_any_rank(
      shard_.communicator,
      shard_.rank == 0 && task_.save_progress && elapsed_time >= interval_fraction * task_.progress_interval);
}

void Progress::report_position(std::uint32_t sweep, StateId end_state, StateId state_count) const {
  const std::uint32_t last_sweep = kFirstJumpSweep + task_.quotient.jumps.size();
  const bool skips_traces = sweep == kInputSweep && task_.quotient.traces.pass_count == 0;
  constexpr std::array kNames = {"checking the input rows", "checking the hash rounds", "checking a jump"};
  shard_.report_step({sweep == last_sweep ? "checking minimality" : kNames[std::min(sweep, kFirstJumpSweep)],
                      end_state, state_count, last_sweep - sweep - (skips_traces ? 1 : 0)});
}

Totals Progress::reduce_totals() const {
  const auto sums = sum_over_ranks<Uint128, 4>(
      shard_.communicator,
      {totals.input_checksum, totals.jump_equation_count, totals.signature_balance, totals.trace_count});
  return {static_cast<std::uint64_t>(sums[0]), static_cast<std::uint64_t>(sums[1]), sums[2], sums[3]};
}

void Progress::save_position(std::uint32_t sweep, StateId end_state) {
  header_.sweep = sweep;
  header_.end_state = end_state;
  ByteWriter writer;
  writer.write_value(header_);
  writer.write_value(reduce_totals());
  writer.write_array(unproved_states);
  writer.write_array(key_segments);
  if (shard_.rank == 0) task_.save_progress(writer.take_bytes());
  last_save_time_ = std::chrono::steady_clock::now();
}

}  // namespace dfamin::verify
