#include "verify/progress.h"

#include <xxhash.h>

#include "automaton/stored_numbers.h"
#include "base/trailing_bytes.h"
#include "verify/failure_propagation.h"
#include "verify/kernels/distinct_keys.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// Progress of another version is ignored.
constexpr std::uint32_t kProgressVersion = 11;

Bytes encode_rules(std::span<const RoundRule> rules) {
  ByteWriter writer;
  for (const RoundRule& rule : rules) {
    writer.write_value(std::array{rule.round, static_cast<std::uint32_t>(rule.rule)});
    writer.write_array(rule.lanes);
  }
  return writer.take_bytes();
}

std::uint64_t fingerprint_task(const VerificationTask& task) {
  const Quotient& quotient = task.quotient;
  ByteWriter writer;
  writer.write_value(kProgressVersion);
  for (const Dataset* dataset : {&task.input.rows, &quotient.output.rows, &quotient.state_map,
                                 &quotient.lineage, &quotient.search_depths, &quotient.records}) {
    write_dataset(writer, *dataset, kIdWidth);
  }
  writer.write_bytes(encode_rules(quotient.rules));
  const Bytes bytes = writer.take_bytes();
  return XXH3_64bits(bytes.data(), bytes.size());
}

bool has_fingerprint(ByteSpan state, std::uint64_t fingerprint) {
  return !state.empty() && ByteReader(state).read_value<std::uint64_t>() == fingerprint;
}

}  // namespace

Totals& Totals::operator+=(const Totals& other) {
  input.checksum += other.input.checksum;
  input.distant_members += other.input.distant_members;
  input.expected_members += other.input.expected_members;
  signatures.key_count += other.signatures.key_count;
  signatures.key_sum += other.signatures.key_sum;
  signatures.children += other.signatures.children;
  signatures.parents += other.signatures.parents;
  output_digest += other.output_digest;
  state_map_digest += other.state_map_digest;
  reachable_state_count += other.reachable_state_count;
  root_count += other.root_count;
  split_count += other.split_count;
  signature_patch_count += other.signature_patch_count;
  unconditional_key_count += other.unconditional_key_count;
  return *this;
}

Bytes CheckProgress::State::encode_state() const {
  ByteWriter writer;
  writer.write_value(header);
  writer.write_value(std::array{input.position, signatures.position});
  writer.write_value(input.sums);
  writer.write_value(input.unproved_sum);
  writer.write_value(signatures.sums);
  writer.write_array(key);
  write_dataset(writer, input.unproved_states, kIdWidth);
  writer.write_array(signatures.key_segments);
  return writer.take_bytes();
}

CheckProgress::State CheckProgress::State::decode_state(ByteSpan encoded) {
  ByteReader reader(encoded);
  State state{reader.read_value<Header>()};
  state.input.position = reader.read_value<StateId>();
  state.signatures.position = reader.read_value<StateId>();
  state.input.sums = reader.read_value<InputSums>();
  state.input.unproved_sum = reader.read_value<std::uint64_t>();
  state.signatures.sums = reader.read_value<SignatureSums>();
  state.key = reader.read_array<MultisetKey>();
  state.input.unproved_states = read_dataset(reader, kIdWidth);
  state.signatures.key_segments = reader.read_array<std::vector<SegmentRef>>();
  reject_trailing_bytes(reader, "progress of the verification");
  return state;
}

Bytes CheckProgress::broadcast_initial_state(const Shard& shard, const VerificationTask& task) {
  if (shard.rank != 0) return shard.communicator.broadcast_bytes({});
  const State state{{fingerprint_task(task), task.quotient.search_depths.empty() ? 0U : 1U},
                    draw_multiset_key(shard.shape.symbol_count)};
  ByteWriter writer;
  writer.write_array(encode_rules(task.quotient.rules));
  writer.write_bytes(state.encode_state());
  return shard.communicator.broadcast_bytes(writer.take_bytes());
}

CheckProgress::State CheckProgress::select_state(const VerificationTask& task, ByteSpan initial_state) {
  ByteReader reader(initial_state);
  // Each rank of the refinement computes its own rules, and the proof needs one list for all states.
  if (!std::ranges::equal(reader.read_array<Bytes>(), encode_rules(task.quotient.rules)))
    fail_check("a rank has other rules than rank 0");
  State state = State::decode_state(reader.get_remaining());
  if (!has_fingerprint(task.saved_progress, state.header.task_fingerprint)) return state;
  return State::decode_state(task.saved_progress);
}

CheckProgress::CheckProgress(const Shard& shard, const VerificationTask& task, ByteSpan initial_state)
    : shard_(shard),
      task_(task),
      state_(select_state(task, initial_state)),
      hasher_(ByteReader(state_.key), shard.shape.symbol_count) {
  const auto& [position, sums, key_segments] = state_.signatures;
  std::uint64_t key_count = 0;
  for (const SegmentRef& segment : key_segments) key_count += segment.size / sizeof(DistinctKeys::Key);
  if (position > state_.input.position || key_count != sums.key_count) {
    fail_check("the saved progress has {} keys and position {}, expected {} and at most {}", key_count,
               position, sums.key_count, state_.input.position);
  }
  if (shard.rank == 0) totals = {state_.input.sums, sums};
}

std::pair<Totals, StateId> CheckProgress::reduce_totals(StateId position) {
  const std::uint64_t milliseconds = (task_.get_time() - last_save_time_) / std::chrono::milliseconds(1);
  const Delivery<Totals> delivery =
      announce_records<Totals>(shard_.communicator, {&totals, 1}, {position, milliseconds});
  unsaved_time_ = std::chrono::milliseconds(delivery.summaries[0][1]);
  Totals sum;
  for (const Buffer<Totals>& message : delivery.messages) sum += message[0];
  return {sum, to_id(std::ranges::min(delivery.summaries)[0])};
}

bool CheckProgress::is_save_due(double interval_fraction) const {
  constexpr double kResumedIntervalFraction = 0.1;
  if (task_.is_resumed) interval_fraction *= kResumedIntervalFraction;
  return task_.save_progress && unsaved_time_ >= interval_fraction * task_.progress_interval;
}

void CheckProgress::save_state() {
  if (shard_.rank != 0) return;
  task_.save_progress(state_.encode_state());
  last_save_time_ = task_.get_time();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify

std::vector<dfamin::SegmentRef> dfamin::DFAMIN_ID_NAMESPACE::list_saved_segments(
    const VerificationTask& task) {
  if (!verify::has_fingerprint(task.saved_progress, verify::fingerprint_task(task))) return {};
  auto state = verify::CheckProgress::State::decode_state(task.saved_progress);
  std::vector<SegmentRef> segments = std::move(state.signatures.key_segments);
  for (const DatasetSegment& entry : state.input.unproved_states) segments.push_back(entry.segment);
  return segments;
}
