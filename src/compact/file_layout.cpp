#include "compact/file_layout.h"

#include <xxhash.h>

#include "base/serialization.h"
#include "base/trailing_bytes.h"

namespace dfamin::compact {
namespace {

constexpr std::uint64_t kHasLabelTable = 1;
constexpr std::uint64_t kHasByteClasses = 2;
constexpr std::uint32_t kNoSymbol = UINT32_MAX;

struct LabelRule {
  Label label;
  RuleId rule_id;
};

}  // namespace

std::uint64_t Footer::compute_checksum() const { return XXH3_64bits(this, offsetof(Footer, checksum)); }

std::uint64_t Footer::compute_page_checksum(std::uint64_t page_index, ByteSpan page) const {
  return XXH3_64bits_withSeed(page.data(), page.size(), checksum_seed + page_index);
}

Bytes encode_rule_tables(const RuleTables& tables) {
  const auto& [label_table, byte_classes] = tables;
  ByteWriter writer;
  writer.write_value((label_table ? kHasLabelTable : 0) | (byte_classes ? kHasByteClasses : 0));
  if (byte_classes) {
    for (const std::optional<std::uint32_t>& symbol : *byte_classes)
      writer.write_value(symbol.value_or(kNoSymbol));
  }
  if (label_table) {
    for (const Label label : label_table->get_labels()) {
      for (const RuleId rule_id : label_table->find_rules(label))
        writer.write_value(LabelRule{label, rule_id});
    }
  }
  return writer.take_bytes();
}

RuleTables decode_rule_tables(ByteSpan encoded, std::uint32_t symbol_count) {
  ByteReader reader(encoded);
  RuleTables tables;
  const auto flags = reader.read_value<std::uint64_t>();
  if ((flags & kHasByteClasses) != 0) {
    for (std::optional<std::uint32_t>& symbol : tables.byte_classes.emplace()) {
      const auto value = reader.read_value<std::uint32_t>();
      if (value == kNoSymbol) continue;
      if (value >= symbol_count) throw CorruptDataError("a byte class is not less than symbol_count");
      symbol = value;
    }
  }
  if ((flags & kHasLabelTable) != 0) {
    LabelTable& table = tables.label_table.emplace();
    for (LabelRule previous{0, UINT32_MAX}; !reader.get_remaining().empty();) {
      const auto rule = reader.read_value<LabelRule>();
      if (std::tie(rule.label, rule.rule_id) <= std::tie(previous.label, previous.rule_id))
        throw CorruptDataError("the label table does not ascend");
      previous = rule;
      table.add_rule(rule.label, rule.rule_id);
    }
  }
  reject_trailing_bytes(reader, "the section of rule tables");
  return tables;
}

}  // namespace dfamin::compact
