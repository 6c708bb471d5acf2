#pragma once

#include "base/file.h"
#include "compact/attachments.h"
#include "compact/file_layout.h"
#include "compact/reference_index.h"

namespace dfamin::compact {

/// Writes all of a compact file but its header. The bytes depend neither on `thread_count` nor on how the
/// rows are divided among the calls.
class FileWriter {
 public:
  FileWriter(const Part& part, AtomicFile& file, Attachments attachments, unsigned thread_count);

  /// `table` has a label and the targets of each of the next rows. Throws InvalidInputError if the label
  /// table lacks a nonzero label.
  void add_rows(std::span<const StateNumber> table);

  /// Requires all rows. Their `row_digest` and the tables seed the checksums, so that no page of another file
  /// passes.
  void finish_file(std::uint64_t row_digest);

 private:
  /// The records that one task has made for a range of a batch.
  struct Drafts {
    struct Draft {
      std::size_t size;  ///< 0 if the row needs another search, because it may become a reference itself.
      ReferenceIndex::EntryIndex reference;
    };
    std::vector<Draft> drafts;
    Bytes records;
  };

  std::size_t get_row_words() const { return 1 + layout_.coding.symbol_count; }
  Label get_label(std::size_t batch_row) const {
    return static_cast<Label>(batch_[batch_row * get_row_words()]);
  }
  Row get_row(std::size_t batch_row) const {
    return std::span(batch_).subspan(batch_row * get_row_words() + 1, layout_.coding.symbol_count);
  }

  void write_batch();
  Drafts draft_records(std::size_t first_row, std::size_t end_row) const;
  void append_novel_record(std::size_t batch_row, Bytes& records);
  void write_checksums(Footer& footer);

  const Part part_;
  const FileLayout layout_;
  AtomicFile& file_;
  const Attachments attachments_;
  const unsigned thread_count_;
  ReferenceIndex references_{layout_.coding};
  RecordEncoder encoder_{layout_.coding};
  ReferenceIndex::Search search_;
  Buffer<StateNumber> batch_;
  std::uint64_t written_row_count_ = 0;
  std::uint64_t records_end_ = layout_.records_offset;
  std::uint64_t first_reference_offset_ = records_end_;  ///< No entry of `references_` is before it.
};

}  // namespace dfamin::compact
