// The record of one state in a compact file (docs/reference/compact-files.md).
#pragma once

#include <cstring>
#include <optional>
#include <tuple>
#include <vector>

#include "automaton/types.h"

namespace dfamin::compact {

using Row = std::span<const StateNumber>;

enum class RecordKind : std::uint8_t {
  kFull,        ///< Has the target of each symbol.
  kConstant,    ///< The symbols without a patch have the target `base`.
  kReferring,   ///< They have the targets of the record that starts `base` bytes earlier.
  kUnassigned,  ///< Invalid.
};

/// The sizes of a record's fields, which follow from the shape of the automaton.
struct RecordCoding {
  static constexpr std::size_t kHeadBytes = 7;  ///< Of a record with patches. A full one has 1.
  static constexpr unsigned kBaseBits = 40;
  static constexpr unsigned kMaxSingleCount = 255;
  static constexpr unsigned kMaxSetCount = 31;

  explicit RecordCoding(const Shape& shape)
      : symbol_count(shape.symbol_count),
        symbol_bytes(symbol_count <= 256 ? 1 : 2),
        bitmap_bytes((symbol_count + 7) / 8),
        target_bytes(std::max<std::size_t>(1, (std::bit_width(shape.state_count - 1) + 7) / 8)) {}

  /// No record that is written is larger than a full one.
  std::size_t get_max_written_size() const { return 1 + sizeof(Label) + symbol_count * target_bytes; }
  /// The most bytes that a Record reads, whatever they contain.
  std::size_t get_max_read_size() const {
    return get_max_written_size() + kHeadBytes + kMaxSingleCount * (symbol_bytes + target_bytes) +
           kMaxSetCount * (bitmap_bytes + target_bytes) + sizeof(std::uint64_t);
  }

  std::size_t symbol_count;
  std::size_t symbol_bytes;
  std::size_t bitmap_bytes;
  std::size_t target_bytes;
};

template <typename Integer>
Integer load_integer(const std::byte* bytes) {
  Integer value = 0;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

/// A view of a record. A *single* patch has one symbol, and a *set* patch a bitmap of them.
class Record {
 public:
  Record(const RecordCoding& coding, const std::byte* bytes)
      : coding_(coding), bytes_(bytes), head_(load_integer<std::uint64_t>(bytes)) {}

  RecordKind get_kind() const { return static_cast<RecordKind>(head_ & 3); }
  std::uint64_t get_base() const { return head_ << 8 >> (64 - RecordCoding::kBaseBits); }
  Label get_label() const { return has_label() ? load_integer<Label>(get_label_field()) : 0; }

  /// Requires kFull.
  StateNumber get_full_target(std::size_t symbol) const { return load_target(get_body(), symbol); }

  /// Returns the target of the patch that has `symbol`. Requires another kind than kFull.
  std::optional<StateNumber> find_patch(std::size_t symbol) const {
    const std::byte* symbols = get_body();
    const std::byte* targets = symbols + get_single_count() * coding_.symbol_bytes;
    // Compares a word of symbols at once. The lowest flag marks the first equal one.
    const bool is_wide = coding_.symbol_bytes == 2;
    const std::uint64_t ones = is_wide ? 0x0001000100010001 : 0x0101010101010101;
    for (const std::byte* word = symbols; word < targets; word += sizeof(std::uint64_t)) {
      const std::uint64_t difference = load_integer<std::uint64_t>(word) ^ ones * symbol;
      const std::uint64_t flags = (difference - ones) & ~difference & ones << (is_wide ? 15 : 7);
      if (flags == 0) continue;
      const std::size_t index = (word - symbols + std::countr_zero(flags) / 8) >> (is_wide ? 1 : 0);
      if (index < get_single_count()) return load_target(targets, index);
    }
    const std::byte* set = targets + get_single_count() * coding_.target_bytes;
    for (unsigned index = 0; index < get_set_count(); ++index, set += get_set_size()) {
      if (has_symbol(set, symbol)) return load_target(set + coding_.bitmap_bytes, 0);
    }
    return std::nullopt;
  }

  /// Sets the targets that this record determines. For kReferring, `row` has those of its reference.
  void apply_to_row(std::span<StateNumber> row) const;

 private:
  bool has_label() const { return (head_ & 4) != 0; }
  unsigned get_set_count() const { return head_ >> 3 & RecordCoding::kMaxSetCount; }
  std::size_t get_single_count() const { return head_ >> 8 & RecordCoding::kMaxSingleCount; }
  std::size_t get_set_size() const { return coding_.bitmap_bytes + coding_.target_bytes; }
  const std::byte* get_label_field() const {
    return bytes_ + (get_kind() == RecordKind::kFull ? 1 : RecordCoding::kHeadBytes);
  }
  const std::byte* get_body() const { return get_label_field() + (has_label() ? sizeof(Label) : 0); }
  StateNumber load_target(const std::byte* targets, std::size_t index) const {
    return load_integer<std::uint64_t>(targets + index * coding_.target_bytes) &
           ~std::uint64_t{0} >> (64 - 8 * coding_.target_bytes);
  }
  static bool has_symbol(const std::byte* bitmap, std::size_t symbol) {
    return (std::to_integer<unsigned>(bitmap[symbol / 8]) >> symbol % 8 & 1) != 0;
  }

  const RecordCoding& coding_;
  const std::byte* bytes_;
  std::uint64_t head_;
};

/// Writes records, and reuses its memory between them.
class RecordEncoder {
 public:
  explicit RecordEncoder(const RecordCoding& coding) : coding_(coding) {}

  /// Appends the record that is best for size and speed. `reference` may be empty. The `base` of a
  /// kReferring record is left to set_reference_distance.
  RecordKind append_record(Label label, Row row, Row reference, Bytes& output);

  static void set_reference_distance(std::byte* record, std::uint64_t distance);

 private:
  struct Patch {
    StateNumber target;
    std::uint32_t symbol;

    bool operator<(const Patch& other) const {
      return std::tie(target, symbol) < std::tie(other.target, other.symbol);
    }
  };

  /// The patches of a record, sorted by target.
  struct Draft {
    RecordKind kind = RecordKind::kFull;
    StateNumber base = 0;
    std::vector<Patch> singles;
    std::vector<Patch> set_members;
    std::size_t set_count = 0;
  };

  /// Moves the `singles` that share their target to sets. Returns the size without a label, or SIZE_MAX.
  std::size_t group_patches(Draft& draft) const;
  std::size_t draft_constant_record(Row row);
  void append_draft(Label label, const Draft& draft, Bytes& output) const;

  const RecordCoding& coding_;
  Draft referring_{.kind = RecordKind::kReferring};
  Draft constant_{.kind = RecordKind::kConstant};
};

}  // namespace dfamin::compact
