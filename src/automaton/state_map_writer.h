#pragma once

#include "automaton/dataset.h"
#include "base/file.h"

namespace dfamin {

/// Returns the IDs that shard files give to a range of states, without an added dead state. The ranges
/// ascend.
using StateIdReader = std::function<Buffer<std::uint64_t>(StateRange)>;

/// Writes the entries of a state map for the states `range` of an input of `input_state_count` states.
/// `read_ids` is null unless that consists of shard files.
class StateMapWriter {
 public:
  StateMapWriter(const std::string& path, StateNumber input_state_count, StateRange range,
                 StateIdReader read_ids = nullptr)
      : path_(path),
        file_(std::make_unique<AtomicFile>(path)),
        entry_width_(get_id_width(input_state_count)),
        read_ids_(std::move(read_ids)),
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
  StateIdReader read_ids_;
  StateRange range_;
  StateNumber next_state_;
  std::uint64_t digest_ = 0;
};

}  // namespace dfamin
