#include "verify/progress.h"

#include <xxhash.h>

#include <random>

namespace dfamin::verify {
namespace {

constexpr std::uint32_t kProgressVersion = 6;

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

Totals& Totals::operator+=(const Totals& other) {
  input_checksum += other.input_checksum;
  distant_members = distant_members + other.distant_members;
  expected_members = expected_members + other.expected_members;
  member_count_balance += other.member_count_balance;
  trace_count += other.trace_count;
  jump_equation_count += other.jump_equation_count;
  signature_balance += other.signature_balance;
  return *this;
}

Progress::Progress(const Shard& shard, const VerificationTask& task) : shard_(shard), task_(task) {
  if (shard.rank == 0) restore_or_initialize();
  ByteWriter writer;
  writer.write_value(header_);
  writer.write_array(multiset_key_);
  const Bytes message = shard.communicator.broadcast_bytes(writer.take_bytes());
  ByteReader reader(message);
  header_ = reader.read_value<Header>();
  multiset_key_ = reader.read_array<MultisetKey>();
}

void Progress::restore_or_initialize() {
  std::random_device entropy;
  header_ = {fingerprint_task(task_), std::uniform_int_distribution<std::uint64_t>()(entropy)};
  multiset_key_ = draw_multiset_key(shard_.shape.symbol_count);
  if (task_.saved_progress.empty()) return;
  ByteReader reader(task_.saved_progress);
  const auto saved_header = reader.read_value<Header>();
  if (saved_header.task_fingerprint != header_.task_fingerprint) return;
  header_ = saved_header;
  multiset_key_ = reader.read_array<MultisetKey>();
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
  Outbox<Totals> outbox(shard_.rank_count, {totals});
  Totals sum;
  for (const Buffer<Totals>& message : exchange_records(shard_.communicator, outbox).messages)
    sum += message[0];
  return sum;
}

void Progress::save_position(std::uint32_t sweep, StateId end_state) {
  header_.sweep = sweep;
  header_.end_state = end_state;
  ByteWriter writer;
  writer.write_value(header_);
  writer.write_array(multiset_key_);
  writer.write_value(reduce_totals());
  writer.write_array(unproved_states);
  writer.write_array(key_segments);
  if (shard_.rank == 0) task_.save_progress(writer.take_bytes());
  last_save_time_ = std::chrono::steady_clock::now();
}

}  // namespace dfamin::verify
