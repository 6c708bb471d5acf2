// Layout: a section of CodedKey records, then a section of the fingerprints that they introduce.
#include "refine/rounds/key_codec.h"

#include "refine/rounds/sections.h"
#include "refine/sort.h"

namespace dfamin {
namespace {

using Fingerprint = decltype(Key::fingerprint);

constexpr unsigned kMaxTableBits = 13;

struct CodedKey {
  std::uint32_t order;
  StateId count;
  std::uint32_t entry;  ///< The index of an earlier fingerprint, or 0 for the next one.
};

}  // namespace

Bytes encode_keys(std::span<const Key> keys) {
  Bytes encoded;
  if (keys.empty()) return encoded;
  const unsigned table_bits = std::min<unsigned>(std::bit_width(keys.size()) + 1, kMaxTableBits);
  Buffer<std::uint32_t> table(std::size_t{1} << table_bits, 0);
  Buffer<Fingerprint> dictionary(keys.size() + 1);
  dictionary[0] = {0, 0, 2};  // Equal to no fingerprint.
  std::uint32_t entry_count = 1;
  Buffer<CodedKey> coded(keys.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const Key& key = keys[index];
    std::uint32_t& entry = table[hash_to_slot(key.fingerprint[1] ^ key.fingerprint[2], table_bits)];
    const Fingerprint& known = dictionary[entry];
    const bool is_known = ((known[0] ^ key.fingerprint[0]) | (known[1] ^ key.fingerprint[1]) |
                           (known[2] ^ key.fingerprint[2])) == 0;
    coded[index] = {key.order, key.count, select_value(is_known, entry, 0U)};
    entry = select_value(is_known, entry, entry_count);
    dictionary[entry_count] = key.fingerprint;
    entry_count += static_cast<std::uint32_t>(!is_known);
  }
  append_section(encoded, coded);
  encoded.append(encode_records(std::span(dictionary).first(entry_count).subspan(1)));
  return encoded;
}

Buffer<Key> decode_keys(ByteSpan encoded) {
  if (encoded.empty()) return {};
  ByteReader reader(encoded);
  Buffer<CodedKey> coded;
  read_section(reader, coded);
  const Buffer<Fingerprint> dictionary = decode_records(reader.get_remaining()).reinterpret_as<Fingerprint>();
  Buffer<Key> keys(coded.size());
  std::uint32_t entry_count = 0;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const bool is_new = coded[index].entry == 0;
    entry_count += static_cast<std::uint32_t>(is_new);
    const std::uint32_t entry = select_value(is_new, entry_count, coded[index].entry);
    if (entry > dictionary.size()) throw CorruptDataError("key refers to a missing fingerprint");
    keys[index] = {coded[index].order, dictionary[entry - 1], coded[index].count};
  }
  return keys;
}

}  // namespace dfamin
