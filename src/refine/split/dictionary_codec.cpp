// Layout: a section of the distinct fingerprints, then the keys. In place of its fingerprint, a key has the
// index of an earlier one, counted from 1, or 0 for the next one.
#include "refine/split/dictionary_codec.h"

#include "base/sort.h"
#include "refine/split/sections.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr unsigned kMaxTableBits = 13;

/// Key::fingerprint, then Key::tail.
using Fingerprint = std::array<std::uint32_t, 3>;

struct CodedKey {
  PackedId sort_key;
  PackedId weighted_size;
  std::uint32_t entry;
};

}  // namespace

Bytes encode_with_dictionary(const Buffer<Key>& keys) {
  const unsigned table_bits = std::min<unsigned>(get_bit_width(keys.size()) + 1, kMaxTableBits);
  Buffer<std::uint32_t> table(std::size_t{1} << table_bits, 0);
  Buffer<Fingerprint> dictionary(keys.size() + 1);
  dictionary[0] = {};
  std::uint32_t entry_count = 1;
  Buffer<CodedKey> coded(keys.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const Key& key = keys[index];
    const Fingerprint fingerprint{key.fingerprint[0], key.fingerprint[1], key.tail};
    std::uint32_t& entry = table[hash_to_slot(fingerprint[1], table_bits)];
    auto differing_bits = static_cast<std::uint32_t>(entry == 0);
    for (std::size_t word = 0; word < fingerprint.size(); ++word)
      differing_bits |= dictionary[entry][word] ^ fingerprint[word];
    const bool is_known = differing_bits == 0;
    coded[index] = {key.sort_key, key.weighted_size, select_value(is_known, entry, 0U)};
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
    const CodedKey key = coded[index];
    entry_count += static_cast<std::uint32_t>(key.entry == 0);
    const std::uint32_t entry = select_value(key.entry == 0, entry_count, key.entry);
    if (entry > dictionary.size()) throw CorruptDataError("key refers to a missing fingerprint");
    const auto [high, low, tail] = dictionary[entry - 1];
    keys[index] = {key.sort_key, {high, low}, tail, key.weighted_size};
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
