#include "verify/progress.h"

#include <xxhash.h>

#include <random>

#include "automaton/stored_numbers.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// Progress of another version is ignored. The sums of version 7 can cover rows beyond its positions.
constexpr std::uint32_t kProgressVersion = 8;

std::uint64_t fingerprint_task(const VerificationTask& task) {
  const Quotient& quotient = task.quotient;
  ByteWriter writer;
  writer.write_value(kProgressVersion);
  for (const Dataset* dataset : {&task.input.rows, &quotient.output.rows, &quotient.state_map,
                                 &quotient.lineage, &quotient.search_depths}) {
    write_dataset(writer, *dataset, kIdWidth);
  }
  for (const JumpCertificate& jump : quotient.jumps) {
    writer.write_value(std::array{jump.round, static_cast<std::uint32_t>(jump.rule), jump.symbol});
    write_dataset(writer, jump.records, kIdWidth);
  }
  writer.write_value(std::array<std::uint64_t, 2>{quotient.traces.seed, quotient.traces.pass_count});
  for (const Dataset& pass : quotient.traces.passes) write_dataset(writer, pass, kIdWidth);
  const Bytes bytes = writer.take_bytes();
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace

Totals& Totals::operator+=(const Totals& other) {
  rows.input_checksum += other.rows.input_checksum;
  rows.distant_members = rows.distant_members + other.rows.distant_members;
  rows.expected_members = rows.expected_members + other.rows.expected_members;
  rows.member_count_balance += other.rows.member_count_balance;
  rows.trace_count += other.rows.trace_count;
  rows.jump_equation_count += other.rows.jump_equation_count;
  signature_balance += other.signature_balance;
  term_balance += other.term_balance;
  output_digest += other.output_digest;
  state_map_digest += other.state_map_digest;
  reachable_state_count += other.reachable_state_count;
  root_count += other.root_count;
  active_record_count += other.active_record_count;
  subblock_count += other.subblock_count;
  key_count += other.key_count;
  return *this;
}

Bytes Progress::broadcast_initial_state(const Shard& shard, const VerificationTask& task) {
  ByteWriter writer;
  if (shard.rank == 0) {
    std::random_device entropy;
    writer.write_value(Header{fingerprint_task(task), std::uniform_int_distribution<std::uint64_t>()(entropy),
                              task.quotient.search_depths.empty() ? 0U : 1U});
    writer.write_array(draw_multiset_key(shard.shape.symbol_count));
  }
  return shard.communicator.broadcast_bytes(writer.take_bytes());
}

Progress::SavedChecks::SavedChecks(ByteReader& reader, const Quotient& quotient)
    : positions(get_signature_check(quotient) + 1) {
  for (StateId& position : positions) position = reader.read_value<StateId>();
  row_sums = reader.read_value<Totals::RowSums>();
  unproved_states = read_dataset(reader, kIdWidth);
  key_segments = reader.read_array<std::vector<SegmentRef>>();
  key_balance = reader.read_value<Uint128>();
}

Progress::Progress(const Shard& shard, const VerificationTask& task, ByteSpan initial_state)
    : shard_(shard), task_(task), positions_(get_signature_check(task.quotient) + 1, 0) {
  const auto read_fingerprint = [](ByteSpan state) { return ByteReader(state).read_value<std::uint64_t>(); };
  const bool is_resumed = !task.saved_progress.empty() &&
                          read_fingerprint(task.saved_progress) == read_fingerprint(initial_state);
  ByteReader reader(is_resumed ? task.saved_progress : initial_state);
  header_ = reader.read_value<Header>();
  multiset_key_ = reader.read_array<MultisetKey>();
  if (!is_resumed) return;
  SavedChecks saved(reader, task.quotient);
  positions_ = std::move(saved.positions);
  row_sums_ = saved.row_sums;
  unproved_states = std::move(saved.unproved_states);
  key_segments = std::move(saved.key_segments);
  key_balance_ = saved.key_balance;
  if (shard.rank == 0) totals = {.rows = row_sums_, .signature_balance = key_balance_};
}

Totals Progress::reduce_totals() {
  const std::uint64_t milliseconds = (task_.get_time() - last_save_time_) / std::chrono::milliseconds(1);
  Outbox<Totals> outbox(shard_.rank_count, {totals});
  const Delivery<Totals> delivery =
      exchange_records(shard_.communicator, outbox, {.summary = {milliseconds}});
  unsaved_time_ = std::chrono::milliseconds(delivery.summaries[0][0]);
  Totals sum;
  for (const Buffer<Totals>& message : delivery.messages) sum += message[0];
  return sum;
}

Totals Progress::finish_range(std::span<const std::uint32_t> checks, StateId end_state) {
  const Totals sum = reduce_totals();
  for (const std::uint32_t check : checks) positions_[check] = end_state;
  row_sums_ = sum.rows;
  return sum;
}

void Progress::record_saved_keys(StateId end_state, Uint128 signature_balance) {
  positions_.back() = end_state;
  key_balance_ = signature_balance;
}

bool Progress::is_save_due(double interval_fraction) const {
  constexpr double kResumedIntervalFraction = 0.1;
  if (task_.is_resumed) interval_fraction *= kResumedIntervalFraction;
  return task_.save_progress && unsaved_time_ >= interval_fraction * task_.progress_interval;
}

void Progress::save_state() {
  if (shard_.rank != 0) return;
  ByteWriter writer;
  writer.write_value(header_);
  writer.write_array(multiset_key_);
  for (const StateId position : positions_) writer.write_value(position);
  writer.write_value(row_sums_);
  write_dataset(writer, unproved_states, kIdWidth);
  writer.write_array(key_segments);
  writer.write_value(key_balance_);
  task_.save_progress(writer.take_bytes());
  last_save_time_ = task_.get_time();
}

void Progress::report_position(std::uint32_t check, StateId end_state, StateCount state_count) const {
  const std::uint32_t last_check = get_signature_check(task_.quotient);
  const bool skips_traces = check == kInputCheck && task_.quotient.traces.pass_count == 0;
  constexpr std::array kNames = {"checking the input rows", "checking the hash rounds", "checking a jump"};
  shard_.report_step({check == last_check ? "checking minimality" : kNames[std::min(check, kFirstJumpCheck)],
                      end_state, state_count, last_check - check - (skips_traces ? 1 : 0)});
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify

std::vector<dfamin::SegmentRef> dfamin::DFAMIN_ID_NAMESPACE::list_saved_segments(
    const VerificationTask& task) {
  ByteReader reader(task.saved_progress);
  if (task.saved_progress.empty() ||
      reader.read_value<verify::Progress::Header>().task_fingerprint != verify::fingerprint_task(task))
    return {};
  reader.read_array<verify::MultisetKey>();
  verify::Progress::SavedChecks saved(reader, task.quotient);
  for (const DatasetSegment& entry : saved.unproved_states) saved.key_segments.push_back(entry.segment);
  return std::move(saved.key_segments);
}
