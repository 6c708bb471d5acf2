#include "interchange/text_format.h"

#include <absl/strings/ascii.h>

namespace dfamin {

std::optional<TextFormat> find_text_format(const std::filesystem::path& path) {
  const std::string extension =
      absl::AsciiStrToLower((path.extension() == ".zst" ? path.stem() : path).extension().string());
  if (extension == ".att" || extension == ".txt") return TextFormat::kAtt;
  if (extension == ".csv") return TextFormat::kCsv;
  if (extension == ".tsv") return TextFormat::kTsv;
  if (extension == ".dot" || extension == ".gv") return TextFormat::kDot;
  return std::nullopt;
}

}  // namespace dfamin
