// Writes the output file of a command, in any format.
#pragma once

#include "automaton/part_sink.h"
#include "base/file_group.h"
#include "interchange/text_format.h"
#include "rows/window_assembler.h"

namespace dfamin {

/// Like a PartSink, but also writes the text formats, for which it collects the rows in memory. Symbol names
/// that the format cannot hold go to a symbol table.
class AutomatonWriter {
 public:
  /// Throws InvalidInputError if the format of `path` cannot hold `range` of an automaton of `shape`.
  /// `part_file` is passed to create_part_writer, if `path` still leads to it.
  AutomatonWriter(const std::string& path, const Shape& shape, StateRange range, unsigned thread_count,
                  TextOptions options = {.must_keep_states = true},
                  std::unique_ptr<AtomicFile> part_file = nullptr,
                  DigestFormula formula = DigestFormula::kCurrent);

  /// `Id` is std::uint32_t or std::uint64_t.
  template <typename Id = StateId>
  void add_rows(StateNumber row_count, std::type_identity_t<BasicRowProducer<Id>> produce);
  /// Also accepts the permuted pieces of a WindowAssembler.
  void add_piece(const Piece& piece);
  /// See WindowAssembler::get_skipped_digest.
  std::uint64_t get_skipped_digest() const {
    return part_writer_ ? part_writer_->get_skipped_digest() : windows_.get_skipped_digest();
  }
  void sync_rows();
  /// Replaces the output, its label file, its symbol table and `derived_files` as one FileGroup.
  std::uint64_t commit_file(std::optional<std::uint64_t> expected_digest = std::nullopt,
                            DerivedFiles derived_files = {});

 private:
  StateNumber get_next_state() const { return range_.first_state + collected_.rows.get_row_count(); }
  void collect_rows(StateNumber first_state, const DenseRows& rows);
  std::uint64_t digest_collected_rows(std::optional<std::uint64_t> expected_digest) const;
  /// Adds the main file and the label file to `group`, and returns the names for the symbol table.
  SymbolNames write_text(FileGroup& group) const;

  std::string path_;                                   ///< Its extension selects the format.
  std::vector<std::filesystem::path> resolved_paths_;  ///< From follow_output_links.
  StateRange range_;
  DigestFormula formula_;
  TextOptions options_;
  std::optional<TextFormat> format_;
  std::unique_ptr<PartSink> part_writer_;  ///< Set unless `format_` is.
  Automaton collected_;                    ///< Its rows are those of `range_`.
  WindowAssembler windows_;                ///< For text.
};

}  // namespace dfamin
