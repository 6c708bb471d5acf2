// The entry to the row code for code that is compiled once, and serves automata of any size.
#pragma once

#include "automaton/input_segment.h"
#include "automaton/part_sink.h"
#include "compact/attachments.h"

namespace dfamin {

/// Receives the valid rows of consecutive states.
using WideRowVisitor =
    std::function<void(StateNumber first_state, const BasicDenseRows<std::uint64_t>& rows)>;

struct LegacyPiece {
  StateRange range;
  Bytes encoded;
  std::uint64_t digest = 0;
  std::uint64_t checksum = 0;
};

/// The functions of these names in input_segments.h, part_pieces.h, part_writer.h and legacy_pieces.h.
struct RowOperations {
  void (*read_input_segments)(const Part&, const ReadOptions&, const std::function<void(InputSegment)>&);
  StoredInput (*store_parts)(SegmentStore&, std::span<const Part>, const ReadOptions&);
  ValidSegment (*validate_input_segment)(ByteSpan, const Shape&, const RowHashKey&, DigestFormula);
  std::optional<LabeledState> (*find_unknown_label)(ByteSpan, const Shape&,
                                                    const std::function<bool(Label)>&);
  std::uint64_t (*digest_part)(const Part&, const ReadOptions&);
  std::uint64_t (*read_part_pieces)(const Part&, const ReadOptions&,
                                    const std::function<void(const Piece&)>&);
  std::uint64_t (*read_wide_rows)(const Part&, const ReadOptions&, const WideRowVisitor&);
  Buffer<StateNumber> (*list_piece_states)(const Shape&, const Piece&);
  std::uint64_t (*digest_excluded_rows)(const Shape&, const Piece&, StateRange, DigestFormula);
  std::unique_ptr<PartSink> (*create_part_writer)(const std::string& path, const Shape&, StateRange,
                                                  unsigned thread_count, std::unique_ptr<AtomicFile>,
                                                  DigestFormula, const compact::Attachments&);
  void (*convert_to_legacy_pieces)(const Shape&, const Piece&, DigestFormula,
                                   const std::function<void(LegacyPiece)>&);
};

template <IdWidth>
const RowOperations& get_row_operations();
template <>
const RowOperations& get_row_operations<IdWidth::k32>();
template <>
const RowOperations& get_row_operations<IdWidth::k64>();

/// Returns those of the narrowest IDs that hold `shape`.
inline const RowOperations& get_row_operations(const Shape& shape) {
  return get_id_width(shape.state_count) == IdWidth::k32 ? get_row_operations<IdWidth::k32>()
                                                         : get_row_operations<IdWidth::k64>();
}

}  // namespace dfamin
