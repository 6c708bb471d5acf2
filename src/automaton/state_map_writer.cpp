#include "automaton/state_map_writer.h"

#include <array>

#include "automaton/digest.h"
#include "automaton/part_sink.h"
#include "automaton/state_column.h"

namespace dfamin {

void StateMapWriter::add_piece(const Piece& piece) {
  const StateRange range = clip_piece(piece, range_, next_state_);
  if (range.row_count == 0) return;
  next_state_ += range.row_count;
  Bytes records = decode_records(piece.encoded.bytes);
  digest_ += digest_state_map(piece.first_state, records);
  const auto append_entries = [&](const auto& entries) {
    file_->append_bytes(
        std::as_bytes(std::span(entries).subspan(range.first_state - piece.first_state, range.row_count)));
  };
  if (read_ids_) {
    const Buffer<std::uint64_t> outputs =
        convert_state_column<std::uint64_t>(std::move(records), piece.row_count);
    Buffer<std::uint64_t> entries;
    for (std::size_t offset = range.first_state - piece.first_state;
         const std::uint64_t id : read_ids_(range))
      entries.append(std::array{id, outputs[offset++]});
    file_->append_bytes(std::as_bytes(std::span(entries)));
  } else if (entry_width_ == IdWidth::k32) {
    append_entries(convert_state_column<std::uint32_t>(std::move(records), piece.row_count));
  } else {
    append_entries(convert_state_column<std::uint64_t>(std::move(records), piece.row_count));
  }
}

void StateMapWriter::validate_entries(std::uint64_t expected_digest) const {
  require_complete_range(range_, next_state_);
  require_digest(path_, digest_, expected_digest);
}

}  // namespace dfamin
