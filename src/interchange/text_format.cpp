#include "interchange/text_format.h"

#include "automaton/file_extension.h"

namespace dfamin {

std::optional<TextFormat> find_text_format(const std::filesystem::path& path) {
  const std::string extension = parse_file_extension(path).format;
  if (extension == ".att" || extension == ".txt") return TextFormat::kAtt;
  if (extension == ".csv") return TextFormat::kCsv;
  if (extension == ".tsv") return TextFormat::kTsv;
  if (extension == ".dot" || extension == ".gv") return TextFormat::kDot;
  return std::nullopt;
}

}  // namespace dfamin
