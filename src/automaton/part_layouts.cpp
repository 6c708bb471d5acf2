#include "automaton/part_layouts.h"

#include <fmt/core.h>

#include "automaton/part_stream.h"
#include "automaton/stored_numbers.h"
#include "base/machine.h"

namespace dfamin {

void reject_state(const Part& part, StateNumber state, std::string_view reason) {
  throw InvalidInputError(fmt::format("{}: state {}: {}", part.path, state, reason));
}

void reject_target(const Part& part, StateNumber state, std::uint32_t symbol, StateNumber target) {
  reject_state(part, state,
               fmt::format("target on symbol {} is {}, expected less than state_count {}", symbol, target,
                           part.shape.state_count));
}

unsigned limit_thread_count(const Part& part, unsigned thread_count) {
  constexpr std::uint64_t kMinTransitionsPerThread = 1 << 18;
  constexpr std::uint64_t kMemoryDivisor = 16;
  const std::uint64_t useful_count =
      std::min<std::uint64_t>(thread_count, 1 + std::uint64_t{part.range.row_count} *
                                                    part.shape.symbol_count / kMinTransitionsPerThread);
  if (useful_count <= 2) return useful_count;
  // A thread has two chunks in the layout of the file in its queue, and works on two tables.
  const std::size_t file_row_size = part.format.layout != PartLayout::kEdgeList
                                        ? get_row_size(part)
                                        : get_edge_record_size(part) * part.shape.symbol_count;
  const std::uint64_t thread_bytes = 2 * (file_row_size + get_row_size(part)) << get_chunk_bits(part.shape);
  return std::clamp<std::uint64_t>(get_available_memory_bytes() / kMemoryDivisor / thread_bytes, 2,
                                   useful_count);
}

void validate_table_size(const Part& part, std::uint64_t size, bool is_truncated) {
  const std::uint64_t expected_size = part.range.row_count * get_row_size(part);
  if (size > expected_size) {
    reject_state(part, part.range.get_end_state(), "file has data after the last of its row_count rows");
  }
  if (size < expected_size || is_truncated) {
    reject_state(part, part.range.first_state + size / get_row_size(part), "file is truncated");
  }
}

void validate_edge_list_size(const Part& part, std::uint64_t size, bool is_truncated) {
  const std::uint64_t labels_size = get_labels_size(part.range);
  if (size < labels_size) {
    reject_state(part, part.range.first_state + size / sizeof(Label), "file is truncated in the labels");
  }
  const std::uint64_t record_count = (size - labels_size) / get_edge_record_size(part);
  if (!is_truncated && size == labels_size + record_count * get_edge_record_size(part)) return;
  if (record_count == 0) reject_state(part, part.range.first_state, "file is truncated in the first record");
  PartStream stream(part.get_file());
  stream.skip_bytes(kPartHeaderSize + labels_size + (record_count - 1) * get_edge_record_size(part));
  const std::string source = stream.take_text(get_id_bytes(part.format.id_width));
  ByteReader reader(view_as_bytes(source));
  reject_state(part,
               source.size() == get_id_bytes(part.format.id_width) ? read_number(reader, part.format.id_width)
                                                                   : part.range.first_state,
               fmt::format("file is truncated after record {}, which has this source", record_count - 1));
}

}  // namespace dfamin
