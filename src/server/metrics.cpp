#include "server/metrics.h"

#include <fmt/core.h>

#include <map>

namespace dfamin {

std::string format_metrics(const std::vector<MetricSample>& samples) {
  std::map<std::string, std::string> family_texts;
  for (const MetricSample& sample : samples) {
    const std::string family = sample.name.substr(0, sample.name.find('{'));
    std::string& text = family_texts[family];
    if (text.empty()) {
      text = fmt::format("# HELP dfamin_{0} {1}\n# TYPE dfamin_{0} {2}\n", family, sample.help,
                         family.ends_with("_total") ? "counter" : "gauge");
    }
    text += fmt::format("dfamin_{} {}\n", sample.name, sample.value);
  }
  std::string result;
  for (const auto& [family, text] : family_texts) result += text;
  return result;
}

}  // namespace dfamin
