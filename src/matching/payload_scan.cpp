#include "matching/payload_scan.h"

#include <fmt/core.h>

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/input_reader.h"

namespace dfamin {

std::vector<RuleId> scan_payload(const Matcher& matcher, const std::string& path) {
  constexpr std::size_t kBlockBytes = 128 << 10;
  boost::unordered_flat_set<RuleId> rule_ids;
  std::span<const RuleId> latest_rules;
  const auto add_rules = [&](StateNumber state) {
    const std::span rules = matcher.get_rules(state);
    // A rule that keeps matching costs no insertion for each byte.
    if (rules.empty() || (rules.data() == latest_rules.data() && rules.size() == latest_rules.size())) return;
    latest_rules = rules;
    rule_ids.insert(rules.begin(), rules.end());
  };

  const ByteClasses& classes = matcher.get_byte_classes();
  StateNumber state = matcher.get_start_state();
  add_rules(state);
  const InputReader file{InputFile(path)};
  Bytes block(kBlockBytes);
  for (std::uint64_t offset = 0; const std::size_t size = file.read_at(offset, block); offset += size) {
    for (std::size_t index = 0; index < size; ++index) {
      const auto byte = std::to_integer<unsigned>(block[index]);
      const std::optional<std::uint32_t>& symbol = classes[byte];
      if (!symbol) {
        throw InvalidInputError(
            fmt::format("{}: byte {} at offset {} has no symbol; without --byte-classes, it must be less "
                        "than symbol_count",
                        path, byte, offset + index));
      }
      state = matcher.get_target(state, *symbol);
      add_rules(state);
    }
  }
  std::vector<RuleId> sorted(rule_ids.begin(), rule_ids.end());
  std::ranges::sort(sorted);
  return sorted;
}

}  // namespace dfamin
