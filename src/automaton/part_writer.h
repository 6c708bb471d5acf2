// Output files. Each appears atomically on commit_file, and not at all if its writer is destroyed before.
#pragma once

#include <functional>
#include <optional>

#include "automaton/dataset.h"
#include "automaton/digest_formula.h"
#include "automaton/packed_rows.h"
#include "automaton/part.h"
#include "base/file.h"

namespace dfamin {

/// Throws CorruptDataError if `expected_digest` is set and is not the `digest` of the file `path`.
void require_digest(const std::string& path, std::uint64_t digest,
                    std::optional<std::uint64_t> expected_digest);

/// Writes the states `range` of an automaton as one part, expanding and compressing rows on `thread_count`
/// threads. The extension of `path` selects the format; an unknown one means a table. Not thread-safe.
class PartWriter {
 public:
  /// Sets all labels and targets of `rows`, which is already sized. Called concurrently with others.
  using RowProducer = std::function<void(StateId first_state, DenseRows& rows)>;

  /// `file`, if set, is an empty file for `path` that the caller has already created.
  PartWriter(const std::string& path, const Shape& shape, StateRange range, unsigned thread_count,
             std::unique_ptr<AtomicFile> file = nullptr, DigestFormula formula = DigestFormula::kCurrent);
  ~PartWriter();

  /// Appends the next `row_count` rows, which should be about one chunk.
  void add_rows(StateId row_count, RowProducer produce);

  /// Appends those rows of `piece`, encoded by encode_rows, that are in the range. Throws CorruptDataError
  /// if they are not the next rows.
  void add_piece(const Piece& piece);

  /// Waits until the added rows are on disk, so that commit_file returns sooner.
  void sync_rows();

  /// Returns digest_shape plus the digest of the written rows, which for the whole range is the digest of
  /// the automaton. Throws CorruptDataError if rows are missing or that is not `expected_digest`.
  std::uint64_t commit_file(std::optional<std::uint64_t> expected_digest = std::nullopt);

  /// As commit_file, but leaves the commit to the caller of take_file.
  std::uint64_t finish_file(std::optional<std::uint64_t> expected_digest);
  /// Requires finish_file.
  std::unique_ptr<AtomicFile> take_file();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

/// Writes the entries of a state map for the input states `range`.
class StateMapWriter {
 public:
  StateMapWriter(const std::string& path, StateRange range)
      : path_(path),
        file_(std::make_unique<AtomicFile>(path)),
        range_(range),
        next_state_(range.first_state) {}

  /// As PartWriter::add_piece, for a piece that is encoded by encode_records.
  void add_piece(const Piece& piece);

  /// Throws CorruptDataError if entries are missing, or if `expected_digest` is not the sum of
  /// digest_state_map over the pieces that overlap the range.
  void validate_entries(std::uint64_t expected_digest) const;
  /// Requires validate_entries.
  std::unique_ptr<AtomicFile> take_file() { return std::move(file_); }

 private:
  std::string path_;
  std::unique_ptr<AtomicFile> file_;
  StateRange range_;
  StateId next_state_;
  std::uint64_t digest_ = 0;
};

}  // namespace dfamin
