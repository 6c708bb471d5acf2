#include "api/upload_types.h"

#include "base/base64.h"
#include "base/serialization.h"

namespace dfamin {

bool JobSymbols::has_tables() const {
  constexpr std::size_t kPrefixLength = 12;  // Whole groups of Base64, which cover the magic.
  return decode_base64(std::string_view(content).substr(0, kPrefixLength)).starts_with(kJobTablesMagic);
}

void to_json(nlohmann::json& json, const PartRange& part) {
  json = {{"shape", part.shape}, {"first_state", part.first_state}, {"row_count", part.row_count}};
  if (part.is_shard()) json["shard_shape"] = part.shard_shape;
}

void from_json(const nlohmann::json& json, PartRange& part) {
  part = {json.at("shape"), json.at("first_state"), json.at("row_count"),
          json.value("shard_shape", ShardShape())};
}

void to_json(nlohmann::json& json, const FinishedPart& part) {
  json = {{"range", part.range},
          {"checksum", part.checksum},
          {"receipts", part.receipts},
          {"hash", part.hash},
          {"members", part.members}};
  if (part.range.is_shard()) json.update({{"digest_share", part.digest_share}, {"ids", part.ids}});
}

void from_json(const nlohmann::json& json, FinishedPart& part) {
  part = {json.at("range"), json.at("checksum"), json.at("receipts"), json.at("hash"), json.at("members")};
  if (!part.range.is_shard()) return;
  json.at("digest_share").get_to(part.digest_share);
  json.at("ids").get_to(part.ids);
}

void to_json(nlohmann::json& json, const IdSketch& sketch) {
  const bool is_empty = sketch.registers == IdSketch().registers;
  json = is_empty ? "" : encode_base64(view_as_text(std::as_bytes(std::span(sketch.registers))));
}

void from_json(const nlohmann::json& json, IdSketch& sketch) {
  std::string bytes = decode_base64(json.get<std::string>());
  bytes.resize(sketch.registers.size());
  std::ranges::copy(bytes, sketch.registers.begin());
}

}  // namespace dfamin
