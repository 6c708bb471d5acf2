#include "compact/mapped_file.h"

#include <sys/mman.h>

#include "base/file.h"
#include "base/parallel.h"
#include "base/serialization.h"

namespace dfamin::compact {

MappedFile::MappedFile(Part part) : part_(std::move(part)), layout_(part_) {
  if (part_.path == kStandardStreamPath || part_.format.is_compressed) {
    throw InvalidInputError(fmt::format(
        "{}: a .dfz file is mapped into memory, so it cannot be compressed or come from standard input",
        part_.path));
  }
  const File file(part_.path, O_RDONLY);
  part_.get_file().require_unchanged();
  const std::uint64_t size = file.get_size();
  void* bytes = mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get_descriptor(), 0);
  if (bytes == MAP_FAILED) throw_file_error("map", part_.path);
  bytes_ = {static_cast<const std::byte*>(bytes), Unmapper{size}};
  read_footer(size);
  is_checked_ = std::vector<std::atomic<bool>>(footer_.get_page_count());
  check_following_pages(0);  // It has the header.
}

void MappedFile::Unmapper::operator()(const std::byte* bytes) const {
  munmap(const_cast<std::byte*>(bytes), size);
}

void MappedFile::read_footer(std::uint64_t file_size) {
  static_assert(sizeof footer_ <= kPartHeaderSize);
  const std::uint64_t footer_offset = file_size - sizeof footer_;
  footer_ = ByteReader({bytes_.get() + footer_offset, sizeof footer_}).read_value<Footer>();
  if (footer_.checksum != footer_.compute_checksum())
    reject_file("the footer has a wrong checksum, as after a truncation");
  FormatVersion{part_.path, kFileFormat.current}.require_readable(
      std::min<std::uint64_t>(footer_.version, UINT32_MAX));
  const std::size_t padding_size = layout_.coding.get_max_read_size();
  if (footer_.tables_offset < layout_.records_offset + padding_size ||
      footer_.checksums_offset < footer_.tables_offset || footer_.checksums_offset > footer_offset ||
      footer_offset - footer_.checksums_offset != footer_.get_page_count() * sizeof(std::uint64_t))
    reject_file("its size does not fit the header and the footer");
  records_end_ = footer_.tables_offset - padding_size;
}

ByteSpan MappedFile::read_encoded_tables() const {
  check_range(footer_.tables_offset, footer_.checksums_offset);
  return {bytes_.get() + footer_.tables_offset, bytes_.get() + footer_.checksums_offset};
}

RuleTables MappedFile::read_tables() const try {
  return decode_rule_tables(read_encoded_tables(), part_.shape.symbol_count);
} catch (const CorruptDataError& error) {
  reject_file(error.what());
}

void MappedFile::check_pages(unsigned thread_count) const {
  constexpr std::size_t kTaskPageCount = 1024;
  for_each_range(is_checked_.size(), kTaskPageCount, thread_count, [&](std::size_t first, std::size_t end) {
    check_range(first << kPageBits, end << kPageBits);
  });
  for (std::atomic<bool>& is_checked : is_checked_) is_checked.store(true, std::memory_order_relaxed);
}

Label MappedFile::read_row(StateNumber state, std::span<StateNumber> row) const {
  std::array<std::uint64_t, 1 + kMaxChainLength> offsets = {locate_record(state)};
  std::size_t chain_length = 0;
  for (;; ++chain_length) {
    const Record record = get_record(offsets[chain_length]);
    if (record.get_kind() == RecordKind::kFull || record.get_kind() == RecordKind::kConstant) break;
    if (record.get_kind() != RecordKind::kReferring || chain_length == kMaxChainLength)
      reject_file("a record has no valid reference");
    offsets[chain_length + 1] = offsets[chain_length] - record.get_base();
  }
  for (std::size_t index = chain_length + 1; index-- > 0;) get_record(offsets[index]).apply_to_row(row);
  check_target(std::ranges::max(row));
  return get_label(offsets[0]);
}

void MappedFile::reject_file(std::string_view reason) const {
  throw InvalidInputError(fmt::format("{}: file is damaged: {}", part_.path, reason));
}

void MappedFile::check_range(std::uint64_t offset, std::uint64_t end_offset) const {
  const ByteSpan pages(bytes_.get(), footer_.checksums_offset);
  for (std::uint64_t index = offset >> kPageBits; index << kPageBits < std::min(end_offset, pages.size());
       ++index) {
    const ByteSpan rest = pages.subspan(index << kPageBits);
    const auto expected =
        load_integer<std::uint64_t>(pages.data() + pages.size() + index * sizeof(std::uint64_t));
    if (footer_.compute_page_checksum(index, rest.first(std::min(rest.size(), kPageSize))) != expected)
      reject_file(fmt::format("the page at offset {} has a wrong checksum", index << kPageBits));
  }
}

void MappedFile::check_following_pages(std::uint64_t page_index) const {
  check_range(page_index << kPageBits, ((page_index + 1) << kPageBits) + layout_.coding.get_max_read_size());
  is_checked_[page_index].store(true, std::memory_order_relaxed);
}

}  // namespace dfamin::compact
