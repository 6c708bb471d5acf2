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

struct CodedChange {
  PackedId state;
  std::uint32_t in_degree;
  std::uint32_t entry;
};

/// `make_coded(record, entry)` returns the form of `record` without the field `member`.
template <typename Record, typename Fingerprint>
Bytes encode_fingerprints(const Buffer<Record>& records, Fingerprint Record::*member, auto make_coded) {
  const unsigned table_bits = std::min<unsigned>(get_bit_width(records.size()) + 1, kMaxTableBits);
  Buffer<std::uint32_t> table(std::size_t{1} << table_bits, 0);
  Buffer<Fingerprint> dictionary(records.size() + 1);
  dictionary[0] = {};
  std::uint32_t entry_count = 1;
  Buffer<decltype(make_coded(Record{}, 0))> coded(records.size());
  for (std::size_t index = 0; index < records.size(); ++index) {
    const Fingerprint& fingerprint = records[index].*member;
    std::uint32_t& entry = table[hash_to_slot(fingerprint.end()[-2], table_bits)];
    auto differing_bits = static_cast<std::uint32_t>(entry == 0);
    for (std::size_t word = 0; word < fingerprint.size(); ++word)
      differing_bits |= dictionary[entry][word] ^ fingerprint[word];
    const bool is_known = differing_bits == 0;
    coded[index] = make_coded(records[index], select_value(is_known, entry, 0U));
    entry = select_value(is_known, entry, entry_count);
    dictionary[entry_count] = fingerprint;
    entry_count += static_cast<std::uint32_t>(!is_known);
  }
  Bytes encoded;
  append_section(encoded, std::span(dictionary).first(entry_count).subspan(1));
  encoded.append(encode_records(coded));
  return encoded;
}

/// `make_record(coded, fingerprint)` is the inverse of `make_coded`.
template <typename Coded, typename Fingerprint>
auto decode_fingerprints(ByteSpan encoded, auto make_record) {
  ByteReader reader(encoded);
  Buffer<Fingerprint> dictionary;
  read_section(reader, dictionary);
  const Buffer<Coded> coded = decode_records(reader.get_remaining()).reinterpret_as<Coded>();
  Buffer<decltype(make_record(Coded{}, Fingerprint{}))> records(coded.size());
  std::uint32_t entry_count = 0;
  for (std::size_t index = 0; index < records.size(); ++index) {
    const bool is_new = coded[index].entry == 0;
    entry_count += static_cast<std::uint32_t>(is_new);
    const std::uint32_t entry = select_value(is_new, entry_count, coded[index].entry);
    if (entry > dictionary.size()) throw CorruptDataError("record refers to a missing fingerprint");
    records[index] = make_record(coded[index], dictionary[entry - 1]);
  }
  return records;
}

}  // namespace

Bytes encode_with_dictionary(const Buffer<Key>& keys) {
  return encode_fingerprints(keys, &Key::fingerprint, [](const Key& key, std::uint32_t entry) {
    return CodedKey{key.order, key.weighted_size, entry};
  });
}

Bytes encode_with_dictionary(const Buffer<BatchChange>& changes) {
  return encode_fingerprints(changes, &BatchChange::value,
                             [](const BatchChange& change, std::uint32_t entry) {
                               return CodedChange{change.state, change.in_degree, entry};
                             });
}

void decode_with_dictionary(ByteSpan encoded, Buffer<Key>& keys) {
  keys =
      decode_fingerprints<CodedKey, decltype(Key::fingerprint)>(encoded, [](CodedKey key, auto fingerprint) {
        return Key{key.order, fingerprint, key.weighted_size};
      });
}

void decode_with_dictionary(ByteSpan encoded, Buffer<BatchChange>& changes) {
  changes = decode_fingerprints<CodedChange, decltype(BatchChange::value)>(
      encoded, [](CodedChange change, auto hash) {
        return BatchChange{change.state, hash, change.in_degree};
      });
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
