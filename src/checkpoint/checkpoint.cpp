#include "checkpoint/checkpoint.h"

#include "automaton/stored_numbers.h"
#include "base/format_version.h"
#include "base/record_codec.h"
#include "base/serialization.h"

namespace dfamin {
namespace {

/// Raise it with any change to the fields or to the meaning of what they name. A job that has a checkpoint of
/// an unreadable version recomputes from its input.
constexpr FormatVersion kCheckpointFormat{"checkpoint", 9, 6};
/// Of a job with 32-bit IDs. Version 9 has the same fields, with 64-bit state numbers.
constexpr std::uint32_t kId32Version = 8;

/// Calls `visit` on every field but the jumps, in the stored order.
void visit_fields(auto& checkpoint, std::uint32_t version, auto visit) {
  const auto visit_each = [&](auto&... fields) { (visit(fields), ...); };
  auto& quotient = checkpoint.quotient;
  auto& progress = checkpoint.progress;
  visit_each(checkpoint.input.shape, checkpoint.input.rows, checkpoint.input_checksum, progress.phase,
             progress.round, progress.block_count, progress.numbering_digest, checkpoint.log,
             checkpoint.log_indexes, checkpoint.block_counts, checkpoint.next_jump_check_round,
             quotient.output.shape, quotient.output.rows, quotient.state_map, quotient.lineage,
             quotient.search_depths, checkpoint.output_chunk_count, checkpoint.verification_progress,
             checkpoint.digest, checkpoint.row_index, checkpoint.state_map_index);
  auto& jump_progress = checkpoint.jump_progress;
  visit_each(jump_progress.depths, jump_progress.has_exact_depths, jump_progress.values);
  visit(checkpoint.batch_schedule);
  auto& renumbering = checkpoint.renumbering;
  visit_each(renumbering.stage, renumbering.user_input.shape, renumbering.user_input.rows,
             renumbering.user_input_checksum, renumbering.user_states, renumbering.internal_output.shape,
             renumbering.internal_output.rows, renumbering.internal_state_map,
             renumbering.user_output_states);
  visit_each(quotient.traces.seed, quotient.traces.pass_count);
  std::apply(visit_each, quotient.traces.passes);
  if (version == 6) return;
  auto& jump = jump_progress.finished_jump;
  visit_each(jump_progress.search_states, jump_progress.depth_schedule, jump_progress.equation,
             jump_progress.equation_direction, jump.round, jump.rule, jump.symbol, jump.records);
  if (version == 7) return;
  visit_each(jump_progress.links, jump_progress.link_kind, jump_progress.value_states,
             checkpoint.has_final_traces);
}

void visit_jumps(auto& jumps, auto visit) {
  for (auto& jump : jumps) {
    visit(jump.round);
    visit(jump.rule);
    visit(jump.symbol);
    visit(jump.records);
  }
}

}  // namespace

std::vector<SegmentRef> list_dataset_segments(const Checkpoint& checkpoint) {
  std::vector<SegmentRef> segments;
  const auto add_field = [&]<typename Field>(const Field& field) {
    if constexpr (std::is_same_v<Field, Dataset>) {
      for (const DatasetSegment& entry : field) segments.push_back(entry.segment);
    }
  };
  visit_fields(checkpoint, kCheckpointFormat.current, add_field);
  visit_jumps(checkpoint.quotient.jumps, add_field);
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

Bytes encode_checkpoint(const Checkpoint& checkpoint) {
  ByteWriter writer;
  const auto write_field = [&]<typename Field>(const Field& field) {
    if constexpr (std::is_same_v<Field, Shape>) {
      write_shape(writer, field, checkpoint.id_width);
    } else if constexpr (std::is_same_v<Field, Dataset>) {
      write_dataset(writer, field, checkpoint.id_width);
    } else if constexpr (std::is_same_v<Field, std::vector<StateNumber>>) {
      writer.write_value<std::uint64_t>(field.size());
      for (const StateNumber number : field) write_number(writer, number, checkpoint.id_width);
    } else if constexpr (Serializable<Field>) {
      writer.write_value(field);
    } else {
      writer.write_array(field);
    }
  };
  writer.write_value(checkpoint.id_width == IdWidth::k32 ? kId32Version : kCheckpointFormat.current);
  visit_fields(checkpoint, kCheckpointFormat.current, write_field);
  writer.write_value<std::uint64_t>(checkpoint.quotient.jumps.size());
  visit_jumps(checkpoint.quotient.jumps, write_field);
  return writer.take_bytes();
}

Checkpoint decode_checkpoint(ByteSpan encoded) {
  ByteReader reader(encoded);
  const std::uint32_t version = kCheckpointFormat.require_readable(reader.read_value<std::uint32_t>());
  const IdWidth width = version <= kId32Version ? IdWidth::k32 : IdWidth::k64;
  const auto read_field = [&]<typename Field>(Field& field) {
    if constexpr (std::is_same_v<Field, Shape>) {
      field = read_shape(reader, width);
    } else if constexpr (std::is_same_v<Field, Dataset>) {
      field = read_dataset(reader, width);
    } else if constexpr (std::is_same_v<Field, std::vector<StateNumber>>) {
      for (auto count = reader.read_value<std::uint64_t>(); count > 0; --count)
        field.push_back(read_number(reader, width));
    } else if constexpr (Serializable<Field>) {
      field = reader.read_value<Field>();
    } else {
      field = reader.read_array<Field>();
    }
  };
  Checkpoint checkpoint{.id_width = width};
  visit_fields(checkpoint, version, read_field);
  const auto jump_count = reader.read_value<std::uint64_t>();
  if (checkpoint.progress.phase > Phase::kDone || jump_count > reader.get_remaining().size()) {
    throw CorruptDataError("checkpoint has an invalid phase or jump_count");
  }
  checkpoint.quotient.jumps.resize(jump_count);
  visit_jumps(checkpoint.quotient.jumps, read_field);
  return checkpoint;
}

}  // namespace dfamin
