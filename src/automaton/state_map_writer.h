#pragma once

#include "automaton/dataset.h"
#include "base/file.h"

namespace dfamin {

/// Writes the entries of a state map for the states `range` of an input of `input_state_count` states.
/// `state_ids` are those of shard files, or empty for another input. They must outlive the writer.
class StateMapWriter {
 public:
  StateMapWriter(const std::string& path, StateNumber input_state_count, StateRange range,
                 std::span<const std::uint64_t> state_ids = {})
      : path_(path),
        file_(std::make_unique<AtomicFile>(path)),
        entry_width_(get_id_width(input_state_count)),
        state_ids_(state_ids),
        range_(range),
        next_state_(range.first_state) {}

  /// As PartSink::add_piece, for a piece that an engine of either IdWidth has encoded by encode_records.
  void add_piece(const Piece& piece);
  /// Throws CorruptDataError if entries are missing, or if `expected_digest` is not the sum of
  /// digest_state_map over the pieces that overlap the range.
  void validate_entries(std::uint64_t expected_digest) const;
  /// Requires validate_entries.
  std::unique_ptr<AtomicFile> take_file() { return std::move(file_); }

 private:
  std::string path_;
  std::unique_ptr<AtomicFile> file_;
  IdWidth entry_width_;
  std::span<const std::uint64_t> state_ids_;
  StateRange range_;
  StateNumber next_state_;
  std::uint64_t digest_ = 0;
};

}  // namespace dfamin
