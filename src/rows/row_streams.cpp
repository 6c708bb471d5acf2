#include "rows/row_streams.h"

#include "base/record_codec.h"
#include "rows/byte_streams.h"
#include "rows/cached_targets.h"
#include "rows/legacy_streams.h"
#include "rows/scattered_targets.h"
#include "rows/sequential_targets.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::size_t kMaxSymbolSetCount = 1 << 16;
/// Rows with more patches than this on average seldom have the structure of TargetCoding::kSequential.
constexpr std::size_t kMaxSequentialPatchCount = 6;
/// The other codings are tried only if TargetCoding::kSequential takes more bits than this for a target.
constexpr std::size_t kMaxGoodTargetBits = 12;
/// A coding is chosen by its size on this many targets.
constexpr std::size_t kTrialTargetCount = 16 << 10;

enum class TargetCoding : std::uint8_t { kLegacy, kBitPacked, kCached, kSequential, kScattered };

Buffer<std::uint16_t> decompress_numbers(ByteReader& reader, PieceForm form, std::size_t max_count) {
  if (form == PieceForm::kVarints) return decompress_legacy_numbers(reader, max_count);
  Buffer<std::uint16_t> numbers;
  decompress_planes(reader, max_count, numbers);
  return numbers;
}

/// Turns references into their distances, and back.
void subtract_from_indexes(std::span<std::uint16_t> values) {
  std::uint16_t index = 0;
  for (std::uint16_t& value : values) value = index++ - value;
}

// Symbol sets are numbered in order of their first use. The code `symbol_count` stands for the next unused
// one, and the sets before that have codes that are greater by 1. New sets are unpredictable, so no inner
// loop has a branch. A block without a new set has no dependency between its codes, and the compiler
// vectorizes it.
constexpr std::size_t kCodeBlockSize = 128;

bool contains_code(std::span<const std::uint16_t> codes, std::uint16_t code) {
  std::uint16_t count = 0;
  for (const std::uint16_t other : codes) count += static_cast<std::uint16_t>(other == code);
  return count != 0;
}

/// Adds `step` to each of `codes` that is one of the `count` values from `first` on.
void shift_codes(std::span<std::uint16_t> codes, std::uint16_t first, std::uint16_t count,
                 std::uint16_t step) {
  for (std::uint16_t& code : codes) code += static_cast<std::uint16_t>(code - first) < count ? step : 0;
}

void encode_new_sets(std::span<std::uint16_t> symbols, std::uint32_t symbol_count) {
  std::uint32_t used_count = 0;
  for (std::size_t first = 0; first < symbols.size(); first += kCodeBlockSize) {
    const auto block = symbols.subspan(first, std::min(kCodeBlockSize, symbols.size() - first));
    if (symbol_count + used_count < UINT16_MAX && !contains_code(block, symbol_count + used_count)) {
      shift_codes(block, symbol_count, used_count, 1);
      continue;
    }
    for (std::uint16_t& symbol : block) {
      const std::uint32_t set = symbol - symbol_count;
      const auto is_new = static_cast<std::uint32_t>(set == used_count);
      symbol += static_cast<std::uint32_t>(set < used_count) - (set & -is_new);
      used_count += is_new;
    }
  }
}

void decode_new_sets(std::span<std::uint16_t> codes, std::uint32_t symbol_count) {
  std::uint32_t used_count = 0;
  for (std::size_t first = 0; first < codes.size(); first += kCodeBlockSize) {
    const auto block = codes.subspan(first, std::min(kCodeBlockSize, codes.size() - first));
    if (symbol_count + used_count < UINT16_MAX && !contains_code(block, symbol_count)) {
      shift_codes(block, symbol_count + 1, used_count, UINT16_MAX);
      continue;
    }
    for (std::uint16_t& code : block) {
      const auto is_new = static_cast<std::uint32_t>(code == symbol_count);
      code += (used_count & -is_new) - static_cast<std::uint32_t>(code - symbol_count - 1 < used_count);
      used_count += is_new;
    }
  }
}

void write_targets(TargetCoding coding, std::span<const std::uint32_t> targets, ByteWriter& writer) {
  writer.write_value(coding);
  if (coding == TargetCoding::kSequential) return compress_sequential_targets(targets, writer);
  if (coding == TargetCoding::kScattered) return compress_scattered_targets(targets, writer);
  write_stream(encode_records(targets, RecordCoding::kStable), writer);
}

Bytes encode_targets(TargetCoding coding, std::span<const std::uint32_t> targets) {
  ByteWriter writer;
  write_targets(coding, targets, writer);
  return writer.take_bytes();
}

TargetCoding choose_coding(std::span<const std::uint32_t> targets) {
  // Bit packing is the fastest, so another coding must save this share of its size.
  constexpr std::size_t kMinSavingDivisor = 32;
  const std::size_t count = std::min(targets.size(), kTrialTargetCount);
  const auto measure_coding =
      [sample = targets.subspan((targets.size() - count) / 2, count)](TargetCoding coding) {
        return std::pair{encode_targets(coding, sample).size(), coding};
      };
  auto bit_packed = measure_coding(TargetCoding::kBitPacked);
  bit_packed.first -= bit_packed.first / kMinSavingDivisor;
  return std::min({bit_packed, measure_coding(TargetCoding::kScattered),
                   measure_coding(TargetCoding::kSequential)})
      .second;
}

}  // namespace

void compress_heads(const PackedRows& packed, ByteWriter& writer) {
  Bytes varints(packed.get_row_count() * kMaxVarint32Size);
  std::byte* end = varints.data();
  for (const Label label : packed.labels) end = write_varint(label, end);
  compress_stream({varints.data(), end}, writer);
  Buffer<std::uint16_t> distances = packed.references;
  subtract_from_indexes(distances);
  compress_planes<std::uint16_t>(distances, writer);
}

void decompress_heads(ByteReader& reader, PieceForm form, PackedRows& packed) {
  decompress_varints(reader, kMaxPieceRowCount, packed.labels,
                     [](std::size_t /*row*/, std::uint64_t code) { return code; });
  packed.references = decompress_numbers(reader, form, kMaxPieceRowCount);
  subtract_from_indexes(packed.references);
}

void compress_patch_list(const PackedRows& packed, const PatchList& list, ByteWriter& writer) {
  compress_stream(std::as_bytes(std::span(packed.symbol_sets)), writer);
  compress_planes<std::uint16_t>(list.counts, writer);
  Buffer<std::uint16_t> codes = list.symbols;
  if (!packed.symbol_sets.empty()) encode_new_sets(codes, packed.symbol_count);
  compress_planes<std::uint16_t>(codes, writer);
}

PatchList decompress_patch_list(ByteReader& reader, PieceForm form, PackedRows& packed) {
  packed.symbol_sets =
      decompress_stream(reader, kMaxSymbolSetCount * sizeof(SymbolSet)).reinterpret_as<SymbolSet>();
  PatchList list{decompress_numbers(reader, form, packed.get_row_count())};
  const std::size_t max_count = packed.get_row_count() * packed.symbol_count;
  if (form == PieceForm::kVarints) {
    list.symbols = decompress_legacy_symbols(reader, packed.symbol_count, max_count);
  } else {
    decompress_planes(reader, max_count, list.symbols);
    if (!packed.symbol_sets.empty()) decode_new_sets(list.symbols, packed.symbol_count);
  }
  return list;
}

void compress_targets(std::span<const std::uint32_t> targets, std::size_t row_count, bool is_scattered,
                      ByteWriter& writer) {
  if (is_scattered) return write_targets(TargetCoding::kScattered, targets, writer);
  if (targets.size() <= kMaxSequentialPatchCount * row_count) {
    const Bytes sequential = encode_targets(TargetCoding::kSequential, targets);
    if (8 * sequential.size() <= kMaxGoodTargetBits * targets.size()) return writer.write_bytes(sequential);
  }
  write_targets(choose_coding(targets), targets, writer);
}

void decompress_targets(ByteReader& reader, const PackedRows& packed, Buffer<std::uint32_t>& targets) {
  const std::size_t count = packed.patch_symbols.size();
  switch (reader.read_value<TargetCoding>()) {
    case TargetCoding::kLegacy:
      return decompress_legacy_targets(reader, packed, targets);
    case TargetCoding::kCached:
      return decompress_cached_targets(reader, count, targets);
    case TargetCoding::kScattered:
      return decompress_scattered_targets(reader, count, targets);
    case TargetCoding::kSequential:
      return decompress_sequential_targets(reader, count, targets);
    case TargetCoding::kBitPacked:
      targets = decode_records(read_stream(reader)).reinterpret_as<std::uint32_t>();
      return;
  }
  throw CorruptDataError("encoded rows have an unknown coding of targets");
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
