#pragma once

#include <atomic>

#include "compact/file_layout.h"

namespace dfamin::compact {

/// One compact file, which is mapped into memory. A page is checked before its first use, and a function
/// that needs a damaged one throws InvalidInputError. Thread-safe.
class MappedFile {
 public:
  /// `part` comes from open_parts.
  explicit MappedFile(Part part);

  const Part& get_part() const { return part_; }
  std::uint64_t get_result_digest() const { return footer_.result_digest; }
  ByteSpan read_encoded_tables() const;
  RuleTables read_tables() const;
  /// Checks all pages now, which also loads them.
  void check_pages(unsigned thread_count) const;

  // These require a `state` of the file's range.

  /// Returns the offset of the state's record.
  std::uint64_t locate_record(StateNumber state) const {
    const std::uint64_t row = state - part_.range.first_state;
    return load_index_entry<std::uint64_t>(FileLayout::kBlockIndexOffset, row >> layout_.block_bits) +
           load_index_entry<std::uint16_t>(layout_.row_index_offset, row);
  }

  Label get_label(std::uint64_t record_offset) const { return get_record(record_offset).get_label(); }

  StateNumber get_target(std::uint64_t record_offset, std::uint32_t symbol) const {
    for (unsigned chain_length = 0; chain_length <= kMaxChainLength; ++chain_length) {
      const Record record = get_record(record_offset);
      if (record.get_kind() == RecordKind::kFull) return check_target(record.get_full_target(symbol));
      if (const std::optional<StateNumber> target = record.find_patch(symbol)) return check_target(*target);
      if (record.get_kind() == RecordKind::kConstant) return check_target(record.get_base());
      if (record.get_kind() != RecordKind::kReferring) break;
      record_offset -= record.get_base();
    }
    reject_file("a record has no valid reference");
  }

  /// Sets `row` to the targets of `state`, and returns its label.
  Label read_row(StateNumber state, std::span<StateNumber> row) const;

  [[noreturn, gnu::cold]] void reject_file(std::string_view reason) const;

 private:
  struct Unmapper {
    std::size_t size;
    void operator()(const std::byte* bytes) const;
  };

  /// Makes RecordCoding::get_max_read_size bytes from `offset` on readable.
  const std::byte* get_checked_bytes(std::uint64_t offset) const {
    if (!is_checked_[offset >> kPageBits].load(std::memory_order_relaxed)) [[unlikely]]
      check_following_pages(offset >> kPageBits);
    return bytes_.get() + offset;
  }

  template <typename Integer>
  Integer load_index_entry(std::uint64_t index_offset, std::uint64_t index) const {
    return load_integer<Integer>(get_checked_bytes(index_offset + index * sizeof(Integer)));
  }

  Record get_record(std::uint64_t offset) const {
    if (offset >= records_end_) [[unlikely]]
      reject_file("an offset is beyond the records");
    return {layout_.coding, get_checked_bytes(offset)};
  }

  StateNumber check_target(StateNumber target) const {
    if (target >= part_.shape.state_count) [[unlikely]]
      reject_file("a target is not less than state_count");
    return target;
  }

  void read_footer(std::uint64_t file_size);
  void check_range(std::uint64_t offset, std::uint64_t end_offset) const;
  void check_following_pages(std::uint64_t page_index) const;

  Part part_;
  FileLayout layout_;
  std::unique_ptr<const std::byte, Unmapper> bytes_{nullptr, Unmapper{0}};
  Footer footer_;
  std::uint64_t records_end_ = 0;
  /// By page: whether all bytes are checked that a read from within it can reach.
  mutable std::vector<std::atomic<bool>> is_checked_;
};

}  // namespace dfamin::compact
