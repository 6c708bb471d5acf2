// The sections of a compact file (docs/reference/compact-files.md).
#pragma once

#include "automaton/part.h"
#include "automaton/rule_tables.h"
#include "base/format_version.h"
#include "compact/record.h"

namespace dfamin::compact {

inline constexpr FormatVersion kFileFormat{"compact file", 1};
inline constexpr unsigned kPageBits = 12;
inline constexpr std::size_t kPageSize = std::size_t{1} << kPageBits;
/// The most references that lead from a state's record to one without a reference.
inline constexpr unsigned kMaxChainLength = 4;

/// The offsets that follow from the header.
struct FileLayout {
  explicit FileLayout(const Part& part)
      : coding(part.shape),
        block_bits(std::min<std::size_t>(std::bit_width(UINT16_MAX / coding.get_max_written_size()) - 1, 8)),
        row_index_offset(kBlockIndexOffset +
                         sizeof(std::uint64_t) * ((part.range.row_count >> block_bits) + 1)),
        records_offset(row_index_offset + sizeof(std::uint16_t) * part.range.row_count) {}

  /// Of the file offset of each block's first record.
  static constexpr std::uint64_t kBlockIndexOffset = kPartHeaderSize;

  RecordCoding coding;
  std::size_t block_bits;          ///< A block has 2^block_bits rows.
  std::uint64_t row_index_offset;  ///< Of each record's offset within its block.
  std::uint64_t records_offset;
};

/// The last bytes of the file.
struct Footer {
  std::uint64_t tables_offset = 0;     ///< The records end RecordCoding::get_max_read_size before it.
  std::uint64_t checksums_offset = 0;  ///< The end of the tables.
  std::uint64_t result_digest = 0;     ///< Equal in all parts of one automaton.
  std::uint64_t checksum_seed = 0;
  std::uint64_t version = kFileFormat.current;
  std::uint64_t checksum = 0;

  std::uint64_t get_page_count() const { return (checksums_offset + kPageSize - 1) / kPageSize; }
  std::uint64_t compute_checksum() const;
  std::uint64_t compute_page_checksum(std::uint64_t page_index, ByteSpan page) const;
};

Bytes encode_rule_tables(const RuleTables& tables);
/// Throws CorruptDataError.
RuleTables decode_rule_tables(ByteSpan encoded, std::uint32_t symbol_count);

}  // namespace dfamin::compact
