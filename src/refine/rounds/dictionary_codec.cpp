// Layout: a section of the distinct fingerprints, then the records. In place of its fingerprint, a record has
// the index of an earlier one, counted from 1, or 0 for the next one.
#include "refine/rounds/dictionary_codec.h"

#include "base/sort.h"
#include "refine/rounds/sections.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr unsigned kMaxTableBits = 13;

struct CodedKey {
  PackedId order;
  PackedId weighted_size;
  std::uint32_t entry;
};

using Fingerprint = decltype(Key::fingerprint);

}  // namespace

Bytes encode_with_dictionary(const Buffer<Key>& keys) {
  const unsigned table_bits = std::min<unsigned>(get_bit_width(keys.size()) + 1, kMaxTableBits);
  Buffer<std::uint32_t> table(std::size_t{1} << table_bits, 0);
  Buffer<Fingerprint> dictionary(keys.size() + 1);
  dictionary[0] = {};
  std::uint32_t entry_count = 1;
  Buffer<CodedKey> coded(keys.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const Fingerprint& fingerprint = keys[index].fingerprint;
    std::uint32_t& entry = table[hash_to_slot(fingerprint[1], table_bits)];
    auto differing_bits = static_cast<std::uint32_t>(entry == 0);
    for (std::size_t word = 0; word < fingerprint.size(); ++word)
      differing_bits |= dictionary[entry][word] ^ fingerprint[word];
    const bool is_known = differing_bits == 0;
    coded[index] = {keys[index].order, keys[index].weighted_size, select_value(is_known, entry, 0U)};
    entry = select_value(is_known, entry, entry_count);
    dictionary[entry_count] = fingerprint;
    entry_count += static_cast<std::uint32_t>(!is_known);
  }
  Bytes encoded;
  append_section(encoded, std::span(dictionary).first(entry_count).subspan(1));
  encoded.append(encode_records(coded));
  return encoded;
}

void decode_with_dictionary(ByteSpan encoded, Buffer<Key>& keys) {
  ByteReader reader(encoded);
  Buffer<Fingerprint> dictionary;
  read_section(reader, dictionary);
  const Buffer<CodedKey> coded = decode_records(reader.get_remaining()).reinterpret_as<CodedKey>();
  keys = Buffer<Key>(coded.size());
  std::uint32_t entry_count = 0;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const bool is_new = coded[index].entry == 0;
    entry_count += static_cast<std::uint32_t>(is_new);
    const std::uint32_t entry = select_value(is_new, entry_count, coded[index].entry);
    if (entry > dictionary.size()) throw CorruptDataError("key refers to a missing fingerprint");
    keys[index] = {coded[index].order, dictionary[entry - 1], coded[index].weighted_size};
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
