// A piece is a form byte and six streams: labels, references, patch counts, symbol sets, patch symbols and
// patch targets. A *literal* row has one patch per symbol, in symbol order, and its symbols are not stored.
// The plain form stores each stream as an array. The compressed form turns each into small numbers, and
// compresses the bytes of those with zstd; targets without such structure are bit-packed instead.
//
// The streams have only the low 32 bits of the targets. If a target has more, the piece is
// PieceForm::kHighWords, the high words of all targets, and such a piece. So both ID widths encode the rows
// of a small automaton alike.
#include "rows/row_codec.h"

#include <fmt/core.h>

#include <numeric>

#include "base/record_codec.h"
#include "base/serialization.h"
#include "rows/row_streams.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

[[noreturn]] void reject_rows(std::string_view reason) {
  throw CorruptDataError(fmt::format("encoded rows are invalid: {}", reason));
}

void require(bool condition, std::string_view reason) {
  if (!condition) reject_rows(reason);
}

PatchList list_patches(const PackedRows& packed) {
  const std::span<const std::uint16_t> symbols = packed.patch_symbols;
  PatchList list{Buffer<std::uint16_t>(packed.get_row_count())};
  std::size_t first_unlisted = 0;
  for (std::size_t row = 0; row < packed.get_row_count(); ++row) {
    const std::size_t offset = packed.patch_offsets[row];
    const std::size_t count = packed.patch_offsets[row + 1] - offset;
    list.counts[row] = count;
    if (packed.is_literal(row)) {
      list.symbols.append(symbols.subspan(first_unlisted, offset - first_unlisted));
      first_unlisted = offset + count;
    }
  }
  list.symbols.append(symbols.subspan(first_unlisted));
  return list;
}

void expand_counts(const PatchList& list, PackedRows& packed) {
  require(list.counts.size() == packed.get_row_count(), "row counts disagree");
  packed.patch_offsets.resize(list.counts.size() + 1);
  const std::uint32_t symbol_count = packed.symbol_count;
  std::uint32_t* offset = packed.patch_offsets.data();
  std::uint32_t patch_count = *offset = 0;
  std::size_t literal_count = 0;
  for (const std::uint16_t count : list.counts) {
    require(count <= symbol_count, "a row has more patches than symbols");
    literal_count += count == symbol_count ? 1 : 0;
    *++offset = patch_count += count;
  }
  require(list.symbols.size() + literal_count * symbol_count == patch_count,
          "patch symbols and counts disagree");
}

/// Requires expand_counts.
void expand_symbols(const PatchList& list, PackedRows& packed) {
  const std::size_t symbol_count = packed.symbol_count;
  packed.patch_symbols.resize(packed.patch_offsets.back());
  const std::uint16_t* listed = list.symbols.begin();
  std::uint16_t* symbol = packed.patch_symbols.begin();
  const auto find_literal = [&](const std::uint16_t* first) {
    return std::find(first, list.counts.end(), symbol_count);
  };
  for (const auto* count = find_literal(list.counts.begin()); count != list.counts.end();
       count = find_literal(count + 1)) {
    std::uint16_t* row_symbols = &packed.patch_symbols[packed.patch_offsets[count - list.counts.begin()]];
    std::copy_n(listed, row_symbols - symbol, symbol);
    listed += row_symbols - symbol;
    symbol = row_symbols + symbol_count;
    std::iota(row_symbols, symbol, std::uint16_t{0});
  }
  std::copy(listed, list.symbols.end(), symbol);
}

void validate_symbols(const PatchList& list, const PackedRows& packed) {
  for (const SymbolSet& set : packed.symbol_sets) {
    require(set.mask != 0 && set.first_symbol % kSymbolsPerMask == 0 &&
                set.first_symbol < packed.symbol_count &&
                set.mask <= get_full_mask(narrow_cast(packed.symbol_count - set.first_symbol)),
            "a symbol set is empty or out of range");
  }
  std::uint16_t max_symbol = 0;
  for (const std::uint16_t symbol : list.symbols) max_symbol = std::max(max_symbol, symbol);
  require(max_symbol < packed.symbol_count + packed.symbol_sets.size(), "a patch symbol is out of range");
}

struct PatchFaults {
  bool has_overlap;
  bool has_undefined_target;
};

/// `sets` is indexed by patch symbol.
PatchFaults find_patch_faults(const PatchList& list, const PackedRows& packed,
                              std::span<const SymbolSet> sets) {
  const std::uint32_t symbol_count = packed.symbol_count;
  std::array<SymbolMask, kMaxSymbolCount / kSymbolsPerMask> patched{};
  SymbolMask overlap = 0;
  SymbolMask undefined = 0;
  for (std::size_t row = 0; row < packed.get_row_count(); ++row) {
    if (list.counts[row] == symbol_count) continue;
    for (std::size_t patch = packed.patch_offsets[row]; patch < packed.patch_offsets[row + 1]; ++patch) {
      const SymbolSet set = sets[packed.patch_symbols[patch]];
      SymbolMask& mask = patched[set.first_symbol / kSymbolsPerMask];
      overlap |= mask & set.mask;
      mask |= set.mask;
    }
    for (std::uint32_t first = 0; first < symbol_count; first += kSymbolsPerMask) {
      const SymbolMask mask = std::exchange(patched[first / kSymbolsPerMask], 0);
      if (packed.references[row] == row) undefined |= mask ^ get_full_mask(symbol_count - first);
    }
  }
  return {overlap != 0, undefined != 0};
}

/// find_patch_faults for rows of one mask, without an unpredictable loop per row. Masks are disjoint exactly
/// if their XOR has as many bits as they have together.
PatchFaults find_narrow_patch_faults(const PatchList& list, const PackedRows& packed,
                                     std::span<const SymbolSet> sets) {
  Buffer<SymbolMask> prefixes(list.symbols.size() + 1);
  SymbolMask* prefix = prefixes.data();
  SymbolMask combined = *prefix = 0;
  std::size_t surplus_bit_count = 0;
  for (const std::uint16_t symbol : list.symbols) {
    surplus_bit_count += std::popcount(sets[symbol].mask);
    *++prefix = combined ^= sets[symbol].mask;
  }
  prefix = prefixes.data();
  SymbolMask undefined = 0;
  for (std::size_t row = 0; row < packed.get_row_count(); ++row) {
    if (list.counts[row] == packed.symbol_count) continue;
    const SymbolMask patched = prefix[0] ^ prefix[list.counts[row]];
    prefix += list.counts[row];
    surplus_bit_count -= std::popcount(patched);
    if (packed.references[row] == row) undefined |= patched ^ get_full_mask(packed.symbol_count);
  }
  return {surplus_bit_count != 0, undefined != 0};
}

/// Requires validate_symbols.
void validate_rows(const PatchList& list, const PackedRows& packed) {
  const std::uint32_t symbol_count = packed.symbol_count;
  Buffer<SymbolSet> sets;
  list_symbol_sets(packed, sets);
  const PatchFaults faults =
      (symbol_count <= kSymbolsPerMask ? find_narrow_patch_faults : find_patch_faults)(list, packed, sets);
  require(!faults.has_overlap, "patches of a row overlap");
  require(!faults.has_undefined_target, "a row without a reference has an undefined target");
}

template <typename T>
void read_into(ByteReader& reader, Buffer<T>& values) {
  const auto count = reader.read_value<std::uint64_t>();
  require(count <= reader.get_remaining().size() / sizeof(T), "an array is truncated");
  values.resize(count);
  if (count > 0) std::memcpy(values.data(), reader.read_bytes(count * sizeof(T)).data(), count * sizeof(T));
}

/// Returns the encoded high words of the targets, or nothing if all are 0.
ByteSpan read_high_words(ByteReader& reader) {
  if (ByteReader(reader).read_value<PieceForm>() != PieceForm::kHighWords) return {};
  require(kWordsPerId > 1, "a target has over 32 bits");
  reader.read_value<PieceForm>();
  return reader.read_bytes(reader.read_value<std::uint64_t>());
}

/// Writes the high words of `targets` unless all are 0, and returns the low ones, which may be in `storage`.
template <typename Id>
std::span<const std::uint32_t> split_targets(std::span<const Id> targets, Buffer<std::uint32_t>& storage,
                                             ByteWriter& writer) {
  if constexpr (sizeof(Id) == sizeof(std::uint32_t)) {
    return targets;
  } else {
    storage.resize(targets.size());
    std::ranges::transform(targets, storage.begin(), [](Id target) { return get_low_bits(target >> 32); });
    if (std::ranges::any_of(storage, std::identity{})) {
      writer.write_value(PieceForm::kHighWords);
      writer.write_array(encode_records(storage, RecordCoding::kStable));
    }
    std::ranges::transform(targets, storage.begin(), get_low_bits);
    return storage;
  }
}

/// The inverse of split_targets. `read_low_words(words)` sets those.
template <typename Id>
void join_targets(ByteSpan encoded_high_words, auto read_low_words, Buffer<Id>& targets) {
  if constexpr (sizeof(Id) == sizeof(std::uint32_t)) {
    read_low_words(targets);
  } else {
    Buffer<std::uint32_t> words;
    read_low_words(words);
    targets.resize(words.size());
    std::ranges::copy(words, targets.begin());
    if (encoded_high_words.empty()) return;
    words = decode_records(encoded_high_words, std::span(words).size_bytes())
                .template reinterpret_as<std::uint32_t>();
    require(words.size() == targets.size(), "the counts of high and low words disagree");
    for (std::size_t index = 0; index < words.size(); ++index) targets[index] |= Id{words[index]} << 32;
  }
}

/// Requires read_high_words.
PieceForm read_heads(ByteReader& reader, std::uint32_t symbol_count, PackedRows& packed) {
  const auto form = reader.read_value<PieceForm>();
  require(form == PieceForm::kPlain || form == PieceForm::kVarints || form == PieceForm::kCompressed,
          "the form is unknown");
  packed.symbol_count = symbol_count;
  if (form != PieceForm::kPlain) {
    decompress_heads(reader, form, packed);
  } else {
    read_into(reader, packed.labels);
    read_into(reader, packed.references);
  }
  const std::size_t row_count = packed.get_row_count();
  require(row_count <= kMaxPieceRowCount && packed.references.size() == row_count, "row counts disagree");
  for (std::size_t row = 0; row < row_count; ++row)
    require(packed.references[row] <= row, "a row refers to a later row");
  return form;
}

PatchList read_plain_patch_list(ByteReader& reader, PackedRows& packed) {
  PatchList list;
  read_into(reader, packed.symbol_sets);
  read_into(reader, list.counts);
  read_into(reader, list.symbols);
  return list;
}

/// Checks everything but validate_rows.
PatchList read_rows(ByteSpan encoded, std::uint32_t symbol_count, PackedRows& packed) {
  ByteReader reader(encoded);
  const ByteSpan high_words = read_high_words(reader);
  const PieceForm form = read_heads(reader, symbol_count, packed);
  PatchList list = form == PieceForm::kPlain ? read_plain_patch_list(reader, packed)
                                             : decompress_patch_list(reader, form, packed);
  expand_counts(list, packed);
  expand_symbols(list, packed);
  validate_symbols(list, packed);
  const auto read_low_words = [&](Buffer<std::uint32_t>& words) {
    if (form != PieceForm::kPlain) return decompress_targets(reader, packed, words);
    reader.read_bytes(reader.get_remaining().size() % sizeof(std::uint32_t));
    read_into(reader, words);
  };
  join_targets(high_words, read_low_words, packed.patch_targets);
  require(packed.patch_targets.size() == packed.patch_symbols.size(), "patch counts disagree");
  require(reader.get_remaining().empty(), "bytes follow the last stream");
  return list;
}

}  // namespace

Bytes encode_rows(const PackedRows& packed, bool compress) {
  ByteWriter writer;
  encode_rows(packed, compress, writer);
  return writer.take_bytes();
}

void encode_rows(const PackedRows& packed, bool compress, ByteWriter& writer, bool has_scattered_targets) {
  const PatchList list = list_patches(packed);
  Buffer<std::uint32_t> storage;
  const std::span<const std::uint32_t> targets =
      split_targets<StateId>(packed.patch_targets, storage, writer);
  writer.write_value(compress ? PieceForm::kCompressed : PieceForm::kPlain);
  if (compress) {
    compress_heads(packed, writer);
    compress_patch_list(packed, list, writer);
    compress_targets(targets, packed.get_row_count(), has_scattered_targets, writer);
  } else {
    writer.write_array(packed.labels);
    writer.write_array(packed.references);
    writer.write_array(packed.symbol_sets);
    writer.write_array(list.counts);
    writer.write_array(list.symbols);
    const std::size_t unaligned_size = sizeof(PieceForm) + std::span(list.symbols).size_bytes();
    writer.write_bytes(Bytes(-unaligned_size % sizeof(std::uint32_t), std::byte{0}));
    writer.write_array(targets);
  }
}

const StateId* find_stored_targets(ByteSpan encoded, std::uint32_t symbol_count, PackedRows& packed) {
  if (kWordsPerId > 1 || ByteReader(encoded).read_value<PieceForm>() != PieceForm::kPlain) return nullptr;
  ByteReader reader(encoded);
  read_heads(reader, symbol_count, packed);
  expand_counts(read_plain_patch_list(reader, packed), packed);
  const std::size_t size = packed.patch_offsets.back() * sizeof(StateId);
  require(size <= reader.get_remaining().size(), "an array is truncated");
  const std::byte* targets = encoded.last(size).data();
  if (reinterpret_cast<std::uintptr_t>(targets) % alignof(StateId) != 0) return nullptr;
  return reinterpret_cast<const StateId*>(targets);
}

void decode_row_heads(ByteSpan encoded, std::uint32_t symbol_count, PackedRows& packed) {
  ByteReader reader(encoded);
  read_high_words(reader);
  read_heads(reader, symbol_count, packed);
}

void decode_rows(ByteSpan encoded, std::uint32_t symbol_count, PackedRows& packed) {
  validate_rows(read_rows(encoded, symbol_count, packed), packed);
}

void decode_validated_rows(ByteSpan encoded, std::uint32_t symbol_count, PackedRows& packed) {
  read_rows(encoded, symbol_count, packed);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
