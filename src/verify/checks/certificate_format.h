// Format: the rules, parents, birth rounds and records of the certificate are in range and in order.
#pragma once

#include "shard/range_reader.h"
#include "verify/context.h"
#include "verify/kernels/output_pieces.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// A birth round plus 1, or 0 for the root.
using Birth = std::uint32_t;
inline constexpr Birth kRootBirth = 0;
inline constexpr std::uint32_t kMaxRound = std::numeric_limits<Birth>::max() - 2;
constexpr Birth get_birth(std::uint32_t round) { return round + 1; }

/// The index of a rule, a RecordKind and a lane. It ascends with them.
class RecordKey {
 public:
  static constexpr unsigned kRuleShift = 6;

  RecordKey() = default;
  constexpr RecordKey(std::uint32_t rule_index, RecordKind kind, std::uint32_t lane = 0)
      : bits_(rule_index << kRuleShift | (static_cast<std::uint32_t>(kind) + lane)) {}

  std::uint32_t get_rule_index() const { return bits_ >> kRuleShift; }
  std::uint32_t get_bits() const { return bits_; }
  auto operator<=>(const RecordKey&) const = default;  // NOLINT(modernize-use-nullptr): false positive.

 private:
  static_assert(static_cast<std::uint32_t>(RecordKind::kValue) + kMaxLaneCount <= 1U << kRuleShift);

  std::uint32_t bits_;
};

/// A CertificateRecord in 12 bytes.
struct Record {
  RecordKey key;
  PackedUint64 value;
};

/// The records of one piece, in memory or in a scratch file.
struct StoredRecords {
  Buffer<Record> records;
  std::optional<ScratchRecord> spilled;
};

/// The certificate of this rank's output states.
struct LocalCertificate {
  struct Origin {
    PackedId parent;  ///< The root is its own parent.
    Birth birth;
    std::uint32_t first_record;
  };

  std::span<const Origin> get_origins() const { return std::span(origins).first(origins.size() - 1); }

  std::size_t get_memory_size() const;

  std::uint32_t get_record_count() const { return record_offsets.back(); }

  Buffer<Origin> origins;                    ///< By local index. A further one has the end of the records.
  std::vector<StoredRecords> record_pieces;  ///< One growing array would need twice the memory.
  Buffer<std::uint32_t> record_offsets{0};   ///< Of each piece, and the end.
};

/// Reads the records of a LocalCertificate, fastest in ascending order.
class RecordCursor {
 public:
  explicit RecordCursor(const LocalCertificate& certificate) : certificate_(certificate) {}

  /// Returns the records [`first`, `end`), which are valid until the next call. Requires that they are in one
  /// piece, and at least one. Throws ScratchError.
  std::span<const Record> read_records(std::uint32_t first, std::uint32_t end) {
    if (first - piece_offset_ >= piece_size_) select_piece(first);
    if (!piece_->spilled) return {&piece_->records[first - piece_offset_], end - first};
    const std::byte* bytes = window_.read_range(*piece_->spilled, (first - piece_offset_) * sizeof(Record),
                                                (end - piece_offset_) * sizeof(Record));
    return {reinterpret_cast<const Record*>(bytes), end - first};
  }

  /// Has the requirements of read_records, and ends the validity of its last result.
  [[gnu::always_inline]] void prefetch_records(std::uint32_t first, std::uint32_t end) {
    if (first - piece_offset_ >= piece_size_) select_piece(first);
    if (piece_->spilled) return;
    prefetch_to_l2(&piece_->records[first - piece_offset_]);
    prefetch_to_l2(&piece_->records[end - 1 - piece_offset_].value);
  }

 private:
  void select_piece(std::uint32_t record);

  const LocalCertificate& certificate_;
  const StoredRecords* piece_ = nullptr;
  std::uint32_t piece_offset_ = 0;
  std::uint32_t piece_size_ = 0;
  ScratchWindow window_;
};

/// Reads the certificate ahead of its use. Checks all but the order of births, which lineage.h checks, and
/// the number of roots, which it adds to the totals. No function is collective.
class CertificateReader {
 public:
  CertificateReader(const Context& context, const OutputPieces& pieces);

  /// Returns a certificate without records.
  LocalCertificate read_lineage();

  /// Follows read_lineage, and completes its result. Records beyond `max_memory_bytes` go to a scratch file.
  void read_records(LocalCertificate& certificate, std::size_t max_memory_bytes);

 private:
  const Context& context_;
  const OutputPieces& pieces_;
  RangeReader reader_;
};

/// `totals` are those of all ranks.
void check_root_count(const Totals& totals);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
