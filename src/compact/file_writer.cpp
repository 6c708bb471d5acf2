#include "compact/file_writer.h"

#include <xxhash.h>

#include "base/parallel.h"

namespace dfamin::compact {
namespace {

/// The rows of a batch look for references among the earlier batches at the same time.
constexpr std::size_t kBatchTransitionCount = 1 << 20;
constexpr std::size_t kTasksPerBatch = 64;
/// A row that differs from its reference in this many targets may serve later rows better.
constexpr std::size_t kMinNovelDifferenceCount = 4;
constexpr std::size_t kMaxIndexMemoryBytes = std::size_t{2} << 30;
constexpr std::uint64_t kMaxIndexSpan = std::uint64_t{1} << (RecordCoding::kBaseBits - 1);

}  // namespace

FileWriter::FileWriter(const Part& part, AtomicFile& file, Attachments attachments, unsigned thread_count)
    : part_(part),
      layout_(part),
      file_(file),
      attachments_(std::move(attachments)),
      thread_count_(thread_count) {}

void FileWriter::add_rows(std::span<const StateNumber> table) {
  // A whole number of blocks.
  const std::size_t batch_size =
      kBatchTransitionCount / std::bit_ceil(layout_.coding.symbol_count) * get_row_words();
  while (!table.empty()) {
    const std::size_t size = std::min(table.size(), batch_size - batch_.size());
    batch_.append(table.first(size));
    table = table.subspan(size);
    if (batch_.size() == batch_size) write_batch();
  }
}

FileWriter::Drafts FileWriter::draft_records(std::size_t first_row, std::size_t end_row) const {
  const std::optional<LabelTable>& label_table = attachments_.tables.label_table;
  RecordEncoder encoder(layout_.coding);
  ReferenceIndex::Search search;
  Drafts result;
  for (std::size_t row = first_row; row < end_row; ++row) {
    const Label label = get_label(row);
    if (label != 0 && label_table && label_table->find_rules(label).empty()) {
      throw InvalidInputError(
          fmt::format("{}: label table lacks label {} of state {}; it may belong to another automaton",
                      part_.path, label, part_.range.first_state + written_row_count_ + row));
    }
    references_.find_reference(get_row(row), search);
    const std::size_t offset = result.records.size();
    const bool is_referring = search.difference_count < kMinNovelDifferenceCount &&
                              encoder.append_record(label, get_row(row), search.reference_row,
                                                    result.records) == RecordKind::kReferring;
    result.drafts.push_back(
        {result.records.size() - offset, is_referring ? search.entry : ReferenceIndex::kNoEntry});
  }
  return result;
}

void FileWriter::append_novel_record(std::size_t batch_row, Bytes& records) {
  const std::size_t offset = records.size();
  const Row row = get_row(batch_row);
  references_.find_reference(row, search_);
  if (encoder_.append_record(get_label(batch_row), row, search_.reference_row, records) ==
      RecordKind::kReferring) {
    RecordEncoder::set_reference_distance(&records[offset],
                                          records_end_ + offset - references_.get_file_offset(search_.entry));
  }
  if (search_.difference_count >= kMinNovelDifferenceCount)
    references_.add_record(std::span(records).subspan(offset), records_end_ + offset, row, search_);
}

void FileWriter::write_batch() {
  if (references_.get_memory_bytes() > kMaxIndexMemoryBytes ||
      records_end_ - first_reference_offset_ > kMaxIndexSpan) {
    references_.clear();
    first_reference_offset_ = records_end_;
  }
  const std::size_t row_count = batch_.size() / get_row_words();
  const std::size_t task_row_count = row_count / kTasksPerBatch + 1;
  std::vector<Drafts> tasks(kTasksPerBatch);
  for_each_range(row_count, task_row_count, thread_count_, [&](std::size_t first, std::size_t end) {
    tasks[first / task_row_count] = draft_records(first, end);
  });

  Bytes records;
  Buffer<std::uint64_t> block_offsets;
  Buffer<std::uint16_t> row_offsets;
  for (const Drafts& task : tasks) {
    ByteSpan drafted_records = task.records;
    for (const auto& [size, reference] : task.drafts) {
      const std::size_t row = row_offsets.size();
      const std::uint64_t offset = records_end_ + records.size();
      if (row % (std::size_t{1} << layout_.block_bits) == 0) block_offsets.push_back(offset);
      row_offsets.push_back(static_cast<std::uint16_t>(offset - block_offsets.back()));
      if (size == 0) append_novel_record(row, records);
      records.append(drafted_records.first(size));
      drafted_records = drafted_records.subspan(size);
      if (reference != ReferenceIndex::kNoEntry)
        RecordEncoder::set_reference_distance(&records[offset - records_end_],
                                              offset - references_.get_file_offset(reference));
    }
  }
  file_.write_at(
      FileLayout::kBlockIndexOffset + (written_row_count_ >> layout_.block_bits) * sizeof(std::uint64_t),
      std::as_bytes(std::span(block_offsets)));
  file_.write_at(layout_.row_index_offset + written_row_count_ * sizeof(std::uint16_t),
                 std::as_bytes(std::span(row_offsets)));
  file_.write_at(records_end_, records);
  records_end_ += records.size();
  written_row_count_ += row_count;
  batch_.clear();
}

void FileWriter::finish_file(std::uint64_t row_digest) {
  write_batch();
  const Bytes tables = encode_rule_tables(attachments_.tables);
  const std::uint64_t tables_offset = records_end_ + layout_.coding.get_max_read_size();
  file_.write_at(tables_offset, tables);
  Footer footer{tables_offset, tables_offset + tables.size(), attachments_.result_digest,
                XXH3_64bits_withSeed(tables.data(), tables.size(), row_digest)};
  write_checksums(footer);
}

void FileWriter::write_checksums(Footer& footer) {
  constexpr std::size_t kReadSize = 256 * kPageSize;
  const File file(file_.stage_file(), O_RDONLY);
  Buffer<std::uint64_t> checksums;
  Bytes bytes(kReadSize);
  for (std::uint64_t offset = 0; offset < footer.checksums_offset; offset += kReadSize) {
    bytes.resize(file.read_at(offset, bytes));
    for (ByteSpan pages = bytes; !pages.empty(); pages = pages.subspan(std::min(pages.size(), kPageSize)))
      checksums.push_back(
          footer.compute_page_checksum(checksums.size(), pages.first(std::min(pages.size(), kPageSize))));
  }
  footer.checksum = footer.compute_checksum();
  file_.write_at(footer.checksums_offset, std::as_bytes(std::span(checksums)));
  file_.write_at(footer.checksums_offset + checksums.size() * sizeof(std::uint64_t),
                 std::as_bytes(std::span(&footer, 1)));
}

}  // namespace dfamin::compact
