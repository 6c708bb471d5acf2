// Layout: a section of CodedKey records, then the fingerprints that they introduce, in 6, 8 or 10 bytes.
#include "refine/rounds/key_codec.h"

#include "refine/rounds/sections.h"
#include "refine/sort.h"

namespace dfamin {
namespace {

using Fingerprint = decltype(Key::fingerprint);

constexpr unsigned kMaxTableBits = 13;
constexpr std::uint32_t kFirstEntry = 3;

constexpr std::size_t get_fingerprint_size(std::uint32_t size_code) { return 6 + 2 * size_code; }

struct CodedKey {
  std::uint32_t order;
  StateId count;
  std::uint32_t entry;  ///< The index of an earlier fingerprint, or else the size code of the next one.
};

}  // namespace

Bytes encode_keys(std::span<const Key> keys) {
  Bytes encoded;
  if (keys.empty()) return encoded;
  const unsigned table_bits = std::min<unsigned>(std::bit_width(keys.size()) + 1, kMaxTableBits);
  Buffer<std::uint32_t> table(std::size_t{1} << table_bits, 0);
  Buffer<Fingerprint> dictionary(keys.size() + kFirstEntry);
  dictionary[0] = {0, 0, 2};  // Equal to no fingerprint.
  std::uint32_t entry_count = kFirstEntry;
  Bytes literals(keys.size() * sizeof(Fingerprint));
  std::size_t literal_size = 0;
  Buffer<CodedKey> coded(keys.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const Key& key = keys[index];
    std::uint32_t& entry = table[hash_to_slot(key.fingerprint[1] ^ key.fingerprint[2], table_bits)];
    const Fingerprint& known = dictionary[entry];
    const bool is_known = ((known[0] ^ key.fingerprint[0]) | (known[1] ^ key.fingerprint[1]) |
                           (known[2] ^ key.fingerprint[2])) == 0;
    const std::uint32_t size_code =
        select_value(key.is_heavy(), 2U, std::uint32_t{key.fingerprint[1] >> 16 != 0});
    coded[index] = {key.order, key.count, select_value(is_known, entry, size_code)};
    std::memcpy(&literals[literal_size], &key.fingerprint, sizeof(Fingerprint));
    literal_size += select_value<std::size_t>(is_known, 0, get_fingerprint_size(size_code));
    entry = select_value(is_known, entry, entry_count);
    dictionary[entry_count] = key.fingerprint;
    entry_count += static_cast<std::uint32_t>(!is_known);
  }
  append_section(encoded, coded);
  encoded.append(std::span(literals).first(literal_size));
  return encoded;
}

Buffer<Key> decode_keys(ByteSpan encoded) {
  if (encoded.empty()) return {};
  ByteReader reader(encoded);
  Buffer<CodedKey> coded;
  read_section(reader, coded);
  Buffer<Fingerprint> dictionary(kFirstEntry);
  Buffer<Key> keys(coded.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    std::uint32_t entry = coded[index].entry;
    if (entry < kFirstEntry) {
      const ByteSpan literal = reader.read_bytes(get_fingerprint_size(entry));
      entry = dictionary.size();
      dictionary.push_back({});
      std::memcpy(&dictionary.back(), literal.data(), literal.size());
    }
    if (entry >= dictionary.size()) throw CorruptDataError("key refers to a missing fingerprint");
    keys[index] = {coded[index].order, dictionary[entry], coded[index].count};
  }
  return keys;
}

}  // namespace dfamin
