#include "api/config_file.h"

#include <sstream>

#include "base/file.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

constexpr int kConfigVersion = 1;

}  // namespace

TomlReader parse_config_file(const fs::path& file) {
  if (!fs::is_regular_file(file))
    throw InvalidInputError(fmt::format("{}: no such configuration file", file.string()));
  try {
    TomlReader reader(toml::parse(read_file(file)), file);
    const int version = reader.read_value("version", kConfigVersion);
    if (version != kConfigVersion)
      reader.reject_key("version", fmt::format("is {}, expected {}", version, kConfigVersion));
    return reader;
  } catch (const toml::parse_error& error) {
    throw InvalidInputError(
        fmt::format("{}, line {}: {}", file.string(), error.source().begin.line, error.description()));
  }
}

void write_config_file(toml::table table, const fs::path& file, std::string_view comment_lines) {
  table.insert("version", kConfigVersion);
  std::ostringstream text;
  text << table << '\n' << comment_lines;
  write_file_atomically(file, text.str(), kPrivateFileMode);
}

}  // namespace dfamin
