#include "shardfile/stored_mapping.h"

#include <numeric>

#include "base/hash.h"
#include "base/trailing_bytes.h"
#include "shardfile/byte_planes.h"

namespace dfamin {
namespace {

ByteReader open_piece(const Piece& piece) {
  if (piece.row_count > kMaxMappingPieceSize) throw CorruptDataError("piece of IDs or labels is too large");
  return ByteReader(piece.encoded.bytes);
}

std::uint64_t digest_item(std::uint64_t position, std::uint64_t value) {
  return mix_bits(mix_bits(position + 1) + value);
}

}  // namespace

Bytes encode_id_piece(std::span<const UserId> ids) {
  Buffer<UserId> gaps(ids.size());
  std::adjacent_difference(ids.begin(), ids.end(), gaps.begin());
  ByteWriter writer;
  write_planes(writer, gaps);
  return writer.take_bytes();
}

Buffer<UserId> decode_id_piece(const Piece& piece) {
  ByteReader reader = open_piece(piece);
  Buffer<UserId> ids;
  read_planes(reader, piece.row_count, ids);
  reject_trailing_bytes(reader, "piece of IDs");
  std::partial_sum(ids.begin(), ids.end(), ids.begin());
  return ids;
}

std::uint64_t digest_ids(StateNumber first_state, std::span<const UserId> ids) {
  std::uint64_t digest = 0;
  for (StateNumber state = first_state; const UserId id : ids) digest += digest_item(state++, id);
  return digest;
}

Bytes encode_label_piece(const LabelTable& table, Label first_label, std::size_t label_count) {
  Buffer<std::uint32_t> sizes;
  Buffer<RuleId> rules;
  for (Label index = 0; index < label_count; ++index) {
    const std::span label_rules = table.find_rules(first_label + index);
    sizes.push_back(static_cast<std::uint32_t>(label_rules.size()));
    rules.append(label_rules);
  }
  ByteWriter writer;
  write_planes(writer, sizes);
  write_planes(writer, rules);
  return writer.take_bytes();
}

std::uint64_t decode_label_piece(const Piece& piece, Label first_label, LabelTable& table) {
  ByteReader reader = open_piece(piece);
  Buffer<std::uint32_t> sizes;
  read_planes(reader, piece.row_count, sizes);
  // A zstd block of 4 bytes holds at most 128 KiB, and only a set of one rule can be all zeros.
  const std::uint64_t rule_count = std::accumulate(sizes.begin(), sizes.end(), std::uint64_t{0});
  if (rule_count > piece.row_count + (std::uint64_t{reader.get_remaining().size()} << 15))
    throw CorruptDataError("piece of labels is truncated");
  Buffer<RuleId> all_rules;
  read_planes(reader, rule_count, all_rules);
  reject_trailing_bytes(reader, "piece of labels");
  std::span<const RuleId> remaining = all_rules;
  std::uint64_t digest = 0;
  for (Label label = first_label; const std::uint32_t size : sizes) {
    const std::span rules = remaining.first(size);
    if (size == 0 || std::ranges::adjacent_find(rules, std::greater_equal()) != rules.end())
      throw CorruptDataError("a label has no rules, or they do not ascend");
    for (const RuleId rule_id : rules) {
      table.add_rule(label, rule_id);
      digest += digest_item(piece.first_state + (label - first_label), rule_id);
    }
    remaining = remaining.subspan(size);
    ++label;
  }
  return digest;
}

}  // namespace dfamin
