#include "interchange/text_format.h"

#include <algorithm>

#include "automaton/file_extension.h"
#include "base/symbolic_links.h"

namespace dfamin {

std::optional<TextFormat> find_text_format(const std::filesystem::path& path) {
  const std::string extension = parse_file_extension(path).format;
  if (extension == ".att" || extension == ".txt") return TextFormat::kAtt;
  if (extension == ".csv") return TextFormat::kCsv;
  if (extension == ".tsv") return TextFormat::kTsv;
  if (extension == ".dot" || extension == ".gv") return TextFormat::kDot;
  return std::nullopt;
}

bool TextOptions::is_protected(const std::filesystem::path& path) const {
  return std::ranges::any_of(protected_files,
                             [&](const InputFile& file) { return is_same_file(path, file.path); });
}

}  // namespace dfamin
