#pragma once

#include <functional>
#include <optional>

#include "automaton/dataset.h"
#include "base/file.h"

namespace dfamin {

/// Sets all labels and targets of `rows`, which is already sized. Called concurrently with others.
template <typename Id>
using BasicRowProducer = std::function<void(StateNumber first_state, BasicDenseRows<Id>& rows)>;

/// Takes the rows of a range of states in order, and writes them as one part. Not thread-safe.
class PartSink {
 public:
  virtual ~PartSink() = default;

  // These append the next `row_count` rows, which should be about one chunk.
  virtual void add_rows(StateNumber row_count, BasicRowProducer<std::uint32_t> produce) = 0;
  virtual void add_rows(StateNumber row_count, BasicRowProducer<std::uint64_t> produce) = 0;
  /// Appends those rows of `piece`, encoded by encode_rows, that are in the range. Also accepts the permuted
  /// pieces of a WindowAssembler. Throws CorruptDataError if they are not the next rows.
  virtual void add_piece(const Piece& piece) = 0;
  /// See WindowAssembler::get_skipped_digest.
  virtual std::uint64_t get_skipped_digest() const = 0;
  /// Waits until the added rows are on disk, so that the commit of the file returns sooner.
  virtual void sync_rows() = 0;
  /// Returns digest_shape plus the digest of the written rows, which for the whole range is the digest of the
  /// automaton. Throws CorruptDataError if rows are missing or that is not `expected_digest`.
  virtual std::uint64_t finish_file(std::optional<std::uint64_t> expected_digest) = 0;
  /// Requires finish_file. The caller commits the file.
  virtual std::unique_ptr<AtomicFile> take_file() = 0;

  /// Combines finish_file and the commit.
  std::uint64_t commit_file(std::optional<std::uint64_t> expected_digest = std::nullopt) {
    const std::uint64_t digest = finish_file(expected_digest);
    take_file()->commit_file();
    return digest;
  }
};

/// Returns the states of `piece` in `range`. Throws CorruptDataError unless there is none or they start at
/// `next_state`.
StateRange clip_piece(const Piece& piece, StateRange range, StateNumber next_state);

/// Throws CorruptDataError unless `next_state` is the end of `range`.
void require_complete_range(StateRange range, StateNumber next_state);

}  // namespace dfamin
