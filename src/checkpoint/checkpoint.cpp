#include "checkpoint/checkpoint.h"

#include "automaton/stored_numbers.h"
#include "base/format_version.h"
#include "base/record_codec.h"
#include "base/trailing_bytes.h"

namespace dfamin {
namespace {

/// Raise it with any change to the fields or to the meaning of what they name. A job that has a checkpoint of
/// an unreadable version recomputes from its input.
constexpr FormatVersion kCheckpointFormat{"checkpoint", 11, 10};

/// Calls `visit` on every field but `id_width` and the verified digests, in the stored order.
void visit_fields(auto& checkpoint, auto visit) {
  const auto visit_each = [&](auto&... fields) { (visit(fields), ...); };
  auto& progress = checkpoint.progress;
  visit_each(checkpoint.input.shape, checkpoint.input.rows, checkpoint.input_checksum, progress.phase,
             progress.round, progress.block_count, progress.numbering_digest, checkpoint.log,
             checkpoint.log_indexes, checkpoint.block_counts, checkpoint.next_jump_check_round,
             checkpoint.sweep_schedule, checkpoint.vote_history, checkpoint.regions.weights,
             checkpoint.regions.states);
  auto& renumbering = checkpoint.renumbering;
  visit_each(renumbering.stage, renumbering.user_input.shape, renumbering.user_input.rows,
             renumbering.user_input_checksum, renumbering.user_states, renumbering.internal_output.shape,
             renumbering.internal_output.rows, renumbering.internal_state_map,
             renumbering.user_output_states);
  auto& jump_progress = checkpoint.jump_progress;
  auto& jump = jump_progress.finished_jump;
  visit_each(jump_progress.depths, jump_progress.has_exact_depths, jump_progress.values,
             jump_progress.search_states, jump_progress.depth_schedule, jump_progress.equation,
             jump_progress.equation_direction, jump.round, jump.rule, jump.symbol, jump.records,
             jump_progress.links, jump_progress.link_kind, jump_progress.value_states);
  auto& quotient = checkpoint.quotient;
  visit_each(quotient.output.shape, quotient.output.rows, quotient.state_map, quotient.lineage,
             quotient.search_depths, quotient.rules, quotient.records);
  visit_each(checkpoint.output_chunk_count, checkpoint.verification_progress, checkpoint.digest);
}

void visit_rule(auto& rule, auto visit) {
  visit(rule.round);
  visit(rule.rule);
  visit(rule.lanes);
}

template <typename Field>
void write_field(ByteWriter& writer, const Field& field, IdWidth width) {
  if constexpr (std::is_same_v<Field, Shape>) {
    write_shape(writer, field, width);
  } else if constexpr (std::is_same_v<Field, Dataset>) {
    write_dataset(writer, field, width);
  } else if constexpr (std::is_same_v<Field, std::vector<StateNumber>>) {
    writer.write_value<std::uint64_t>(field.size());
    for (const StateNumber number : field) write_number(writer, number, width);
  } else if constexpr (std::is_same_v<Field, std::vector<RoundRule>>) {
    writer.write_value<std::uint64_t>(field.size());
    for (const RoundRule& rule : field)
      visit_rule(rule, [&](auto& part) { write_field(writer, part, width); });
  } else if constexpr (Serializable<Field>) {
    writer.write_value(field);
  } else {
    writer.write_array(field);
  }
}

template <typename Field>
void read_field(ByteReader& reader, Field& field, IdWidth width) {
  if constexpr (std::is_same_v<Field, Shape>) {
    field = read_shape(reader, width);
  } else if constexpr (std::is_same_v<Field, Dataset>) {
    field = read_dataset(reader, width);
  } else if constexpr (std::is_same_v<Field, std::vector<StateNumber>>) {
    for (auto count = reader.read_value<std::uint64_t>(); count > 0; --count)
      field.push_back(read_number(reader, width));
  } else if constexpr (std::is_same_v<Field, std::vector<RoundRule>>) {
    for (auto count = reader.read_value<std::uint64_t>(); count > 0; --count)
      visit_rule(field.emplace_back(), [&](auto& part) { read_field(reader, part, width); });
  } else if constexpr (Serializable<Field>) {
    field = reader.read_value<Field>();
  } else {
    field = reader.read_array<Field>();
  }
}

/// Version 10 ends with two empty datasets instead of the verified digests, so its job repeats those checks.
void read_version_10_end(ByteReader& reader, Checkpoint& checkpoint) {
  for (int index = 0; index < 2; ++index) read_dataset(reader, checkpoint.id_width);
  Renumbering& renumbering = checkpoint.renumbering;
  if (renumbering.stage < RenumberingStage::kVerified) return;
  if (renumbering.stage == RenumberingStage::kRestored) {
    checkpoint.quotient.output = std::exchange(renumbering.internal_output, {});
    checkpoint.quotient.state_map = std::exchange(renumbering.internal_state_map, {});
    renumbering.user_output_states.clear();
  }
  renumbering.stage = RenumberingStage::kSorted;
  checkpoint.verification_progress.clear();  // Its segments may have been deleted.
}

}  // namespace

std::vector<SegmentRef> list_dataset_segments(const Checkpoint& checkpoint) {
  std::vector<SegmentRef> segments;
  const auto add_field = [&]<typename Field>(const Field& field) {
    if constexpr (std::is_same_v<Field, Dataset>) {
      for (const DatasetSegment& entry : field) segments.push_back(entry.segment);
    }
  };
  visit_fields(checkpoint, add_field);
  return segments;
}

std::vector<SegmentRef> list_log_segments(SegmentStore& store, const Checkpoint& checkpoint) {
  std::vector<SegmentRef> segments = checkpoint.log_indexes;
  const auto output = std::back_inserter(segments);
  std::ranges::transform(checkpoint.log, output, &LogSegment::segment);
  for (const SegmentRef& index : checkpoint.log_indexes) {
    const SharedBytes content = store.read_ranges(std::array{SegmentRange{index, 0, index.size}})[0];
    std::ranges::transform(decode_records(content.bytes).reinterpret_as<LogSegment>(), output,
                           &LogSegment::segment);
  }
  return segments;
}

Checkpoint remove_segments(Checkpoint checkpoint) {
  const auto clear_dataset = []<typename Field>(Field& field) {
    if constexpr (std::is_same_v<Field, Dataset>) field.clear();
  };
  visit_fields(checkpoint, clear_dataset);
  checkpoint.log.clear();
  checkpoint.log_indexes.clear();
  return checkpoint;
}

Bytes encode_checkpoint(const Checkpoint& checkpoint) {
  ByteWriter writer;
  writer.write_value(kCheckpointFormat.current);
  writer.write_value<std::uint32_t>(checkpoint.id_width == IdWidth::k32 ? 32 : 64);
  visit_fields(checkpoint, [&](const auto& field) { write_field(writer, field, checkpoint.id_width); });
  writer.write_value(checkpoint.renumbering.internal_digests);
  writer.write_value(checkpoint.table_digests);
  return writer.take_bytes();
}

Checkpoint decode_checkpoint(ByteSpan encoded) {
  ByteReader reader(encoded);
  const std::uint32_t version = kCheckpointFormat.require_readable(reader.read_value<std::uint32_t>());
  const auto id_bits = reader.read_value<std::uint32_t>();
  if (id_bits != 32 && id_bits != 64)
    throw CorruptDataError(fmt::format("checkpoint has id_bits {}, expected 32 or 64", id_bits));
  Checkpoint checkpoint{.id_width = id_bits == 32 ? IdWidth::k32 : IdWidth::k64};
  visit_fields(checkpoint, [&](auto& field) { read_field(reader, field, checkpoint.id_width); });
  if (version == 10) {
    read_version_10_end(reader, checkpoint);
  } else {
    checkpoint.renumbering.internal_digests = reader.read_value<QuotientDigests>();
    checkpoint.table_digests = reader.read_value<TableDigests>();
  }
  reject_trailing_bytes(reader, "checkpoint");
  if (checkpoint.progress.phase > Phase::kDone) throw CorruptDataError("checkpoint has an invalid phase");
  return checkpoint;
}

}  // namespace dfamin
