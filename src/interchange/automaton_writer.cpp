#include "interchange/automaton_writer.h"

#include <fmt/core.h>

#include "automaton/table_memory.h"
#include "base/symbolic_links.h"
#include "interchange/att.h"
#include "interchange/csv.h"
#include "interchange/dot_writer.h"
#include "interchange/output_path.h"
#include "interchange/sidecar_tables.h"
#include "interchange/symbol_table.h"
#include "interchange/variant_record.h"
#include "rows/dispatch.h"
#include "rows/row_codec.h"
#include "rows/row_digest.h"

namespace dfamin {

AutomatonWriter::AutomatonWriter(const std::string& path, const Shape& shape, StateRange range,
                                 unsigned thread_count, TextOptions options,
                                 std::unique_ptr<AtomicFile> part_file, DigestFormula formula)
    : path_(is_standard_output(path) ? kStandardStreamPath : path),
      resolved_paths_(follow_output_links(path_)),
      range_(range),
      formula_(formula),
      options_(std::move(options)),
      format_(select_output_format(path_, options_)),
      collected_{shape, {.symbol_count = shape.symbol_count}},
      windows_(shape, range, thread_count, std::bind_front(&AutomatonWriter::add_rows<StateId>, this),
               formula) {
  validate_name_count(options_.symbol_names, shape);
  if (!format_ || is_edge_list(format_)) validate_table_names(path, options_.symbol_names, options_.dialect);
  if (!format_) {
    if (!part_file || part_file->get_path() != resolved_paths_.back())
      part_file =
          std::make_unique<AtomicFile>(resolved_paths_.back(), kDefaultFileMode, LinkPolicy::kReplace);
    part_writer_ = get_row_operations(shape).create_part_writer(
        path_, shape, range, thread_count, std::move(part_file), formula, options_.attachments);
    return;
  }
  if (!is_edge_list(format_) && range.row_count != shape.state_count) {
    throw InvalidInputError(fmt::format("{}: this format holds only a whole automaton, not a part", path));
  }
  if (format_ == TextFormat::kAtt) validate_spellings(path, options_.symbol_names, options_.dialect);
  if (format_ == TextFormat::kDot && shape.state_count > kMaxDotStateCount) {
    throw InvalidInputError(fmt::format("{}: automaton has {} states, expected at most {} for DOT", path,
                                        shape.state_count, kMaxDotStateCount));
  }
  if (shape.state_count > kMaxStateCount) {
    throw InvalidInputError(fmt::format("{}: automaton has {} states, expected at most {} for text", path,
                                        shape.state_count, kMaxStateCount));
  }
  reserve_table(collected_.rows, range.row_count, path);
}

template <typename Id>
void AutomatonWriter::add_rows(StateNumber row_count, std::type_identity_t<BasicRowProducer<Id>> produce) {
  if (part_writer_) return part_writer_->add_rows(row_count, std::move(produce));
  BasicDenseRows<Id> rows;
  rows.resize_rows(row_count, collected_.shape.symbol_count);
  produce(get_next_state(), rows);
  collect_rows(get_next_state(), convert_rows<StateId>(std::move(rows)));
}

template void AutomatonWriter::add_rows<std::uint32_t>(StateNumber, BasicRowProducer<std::uint32_t>);
template void AutomatonWriter::add_rows<std::uint64_t>(StateNumber, BasicRowProducer<std::uint64_t>);

void AutomatonWriter::add_piece(const Piece& piece) {
  if (part_writer_) return part_writer_->add_piece(piece);
  if (is_permuted_piece(piece.encoded.bytes)) return windows_.add_piece(piece);
  PackedRows packed;
  DenseRows rows;
  decode_rows(piece.encoded.bytes, collected_.shape.symbol_count, packed);
  unpack_rows(packed, rows);
  collect_rows(piece.first_state, rows);
}

void AutomatonWriter::sync_rows() {
  if (part_writer_) part_writer_->sync_rows();
}

std::uint64_t AutomatonWriter::commit_file(std::optional<std::uint64_t> expected_digest,
                                           DerivedFiles derived_files) {
  const std::uint64_t digest =
      part_writer_ ? part_writer_->finish_file(expected_digest) : digest_collected_rows(expected_digest);
  FileGroup group{.main_file = part_writer_ ? part_writer_->take_file() : nullptr,
                  .derived_files = std::move(derived_files),
                  .lock_key = get_plain_path(resolved_paths_.back())};
  const SymbolNames names = part_writer_ ? options_.symbol_names : write_text(group);
  if (format_ != TextFormat::kDot) {
    group.add_sidecars = [&](FileGroup& locked_group) {
      prepare_symbol_tables(locked_group, resolved_paths_, names, options_);
    };
  }
  repair_sidecars(path_);
  commit_file_group(std::move(group));
  return digest;
}

void AutomatonWriter::collect_rows(StateNumber first_state, const DenseRows& rows) {
  for (std::size_t row = 0; row < rows.get_row_count() && get_next_state() < range_.get_end_state(); ++row) {
    if (first_state + row != get_next_state()) continue;
    collected_.rows.labels.push_back(rows.labels[row]);
    collected_.rows.targets.append(rows.get_row(row));
  }
}

std::uint64_t AutomatonWriter::digest_collected_rows(std::optional<std::uint64_t> expected_digest) const {
  if (get_next_state() != range_.get_end_state()) {
    throw CorruptDataError(fmt::format("{}: the row of state {} is missing", path_, get_next_state()));
  }
  const std::uint64_t digest = digest_shape(collected_.shape) +
                               digest_rows(collected_.shape, range_.first_state, collected_.rows, formula_);
  require_digest(path_, digest, expected_digest);
  return digest;
}

SymbolNames AutomatonWriter::write_text(FileGroup& group) const {
  const auto create_writer = [&](const std::string& resolved_path) {
    return LineWriter(path_,
                      std::make_unique<AtomicFile>(resolved_path, kDefaultFileMode, LinkPolicy::kReplace));
  };
  LineWriter writer = create_writer(resolved_paths_.back());
  SymbolNames names = options_.symbol_names;
  if (format_ == TextFormat::kAtt) {
    names = write_att(writer, collected_, options_);
  } else if (format_ == TextFormat::kDot) {
    write_dot(writer, collected_, names);
  } else {
    LineWriter labels = create_writer(get_label_path(resolved_paths_.back()));
    write_csv(writer, labels, format_ == TextFormat::kCsv ? ',' : '\t', collected_.rows, range_.first_state,
              collected_.shape.start_state);
    for (const std::filesystem::path& path : resolved_paths_)
      group.sidecars.push_back({get_label_path(path)});
    group.sidecars.back().file = labels.take_file();
  }
  group.main_file = writer.take_file();
  return names;
}

}  // namespace dfamin
