#include "collective/rank_bundle.h"

#include "base/record_codec.h"
#include "base/trailing_bytes.h"
#include "net/wire_fields.h"

namespace dfamin {
namespace {

constexpr std::size_t kMaxCopiedSize = 1024;
/// Follows the bits of the counters.
constexpr std::size_t kAnnouncementBit = std::tuple_size_v<Summary>;

}  // namespace

void append_to_bundle(Payload& bundle, Rank source, Rank destination, Bytes message) {
  if (message.empty()) return;
  if (bundle.empty()) bundle.emplace_back();
  append_varint(bundle.back(), source);
  append_varint(bundle.back(), destination);
  append_varint(bundle.back(), message.size());
  if (message.size() <= kMaxCopiedSize) return bundle.back().append(message);
  bundle.push_back(std::move(message));
  bundle.emplace_back();
}

void extract_from_bundle(ByteSpan bundle, Rank destination, bool is_encoded, std::span<Bytes> messages) {
  for (ByteReader reader(bundle); !reader.get_remaining().empty();) {
    const Rank source = read_index(reader, messages.size());
    const bool is_selected = read_varint(reader) == destination;
    const ByteSpan message = read_sized_bytes(reader);
    if (is_selected) messages[source] = is_encoded ? decode_records(message) : Bytes(message);
  }
}

Bytes encode_summaries(std::span<const Summary> summaries, std::span<const ByteSpan> announcements) {
  std::size_t count = summaries.size();
  while (count != 0 && summaries[count - 1] == Summary{} && announcements[count - 1].empty()) --count;
  Bytes encoded;
  for (std::size_t rank = 0; rank < count; ++rank) {
    const std::size_t mask_offset = encoded.size();
    encoded.push_back(std::byte{0});
    for (std::size_t index = 0; index < kAnnouncementBit; ++index) {
      if (summaries[rank][index] == 0) continue;
      encoded[mask_offset] |= std::byte{1} << index;
      append_varint(encoded, summaries[rank][index]);
    }
    if (announcements[rank].empty()) continue;
    encoded[mask_offset] |= std::byte{1} << kAnnouncementBit;
    append_sized_bytes(encoded, announcements[rank]);
  }
  return encoded;
}

void decode_summaries(ByteSpan encoded, std::span<Summary> summaries, std::span<Bytes> announcements) {
  ByteReader reader(encoded);
  for (std::size_t rank = 0; rank < summaries.size() && !reader.get_remaining().empty(); ++rank) {
    const unsigned mask = reader.read_value<std::uint8_t>();
    for (std::size_t index = 0; index < kAnnouncementBit; ++index) {
      if ((mask >> index & 1U) != 0) summaries[rank][index] = read_varint(reader);
    }
    if ((mask >> kAnnouncementBit & 1U) != 0) announcements[rank] = Bytes(read_sized_bytes(reader));
  }
  reject_trailing_bytes(reader, "encoding of summaries");
}

}  // namespace dfamin
