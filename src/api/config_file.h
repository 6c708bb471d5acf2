#pragma once

#include <fmt/format.h>
#include <toml++/toml.h>

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/errors.h"

namespace dfamin {

/// Typed access to a TOML table that remembers which keys were read. Throws InvalidInputError with the
/// file and the key.
class TomlReader {
 public:
  TomlReader(toml::table table, std::filesystem::path file)
      : table_(std::move(table)), file_(std::move(file)) {}

  template <typename T>
  T read_value(const std::string& key) {
    const toml::node* node = find_node(key);
    if (node == nullptr) reject_key(key, "is missing");
    return convert_node<T>(key, *node);
  }

  template <typename T>
  T read_value(const std::string& key, const T& default_value) {
    return table_.contains(key) ? read_value<T>(key) : default_value;
  }

  std::uint32_t read_count(const std::string& key, std::uint32_t default_value, std::uint32_t minimum) {
    const auto count = read_value(key, default_value);
    if (count < minimum) reject_key(key, fmt::format("is {}, expected at least {}", count, minimum));
    return count;
  }

  std::filesystem::path read_path(const std::string& key, const std::filesystem::path& default_value) {
    return std::filesystem::absolute(file_).parent_path() / read_value(key, default_value.string());
  }

  template <typename T>
  std::vector<T> read_array(const std::string& key) {
    const toml::node* node = find_node(key);
    if (node == nullptr) return {};
    if (!node->is_array()) reject_key(key, "is not an array");
    std::vector<T> values;
    for (const toml::node& element : *node->as_array()) values.push_back(convert_node<T>(key, element));
    return values;
  }

  /// Accepts a single value in place of an array.
  template <typename T>
  std::vector<T> read_values(const std::string& key) {
    return table_.contains(key) && !table_[key].is_array() ? std::vector{read_value<T>(key)}
                                                           : read_array<T>(key);
  }

  void reject_unknown_keys() const {
    for (const auto& [key, node] : table_) {
      if (!read_keys_.contains(std::string(key.str()))) reject_key(key.str(), "is unknown");
    }
  }

  [[noreturn]] void reject_key(std::string_view key, std::string_view problem) const {
    throw InvalidInputError(fmt::format("{}: key '{}' {}", file_.string(), key, problem));
  }

 private:
  const toml::node* find_node(const std::string& key) {
    read_keys_.insert(key);
    return table_.get(key);
  }

  template <typename T>
  T convert_node(const std::string& key, const toml::node& node) const {
    if constexpr (std::is_same_v<T, TomlReader>) {
      if (node.is_table()) return TomlReader(*node.as_table(), file_);
    } else if (const auto value = node.value<T>(); value && node.is_boolean() == std::is_same_v<T, bool>) {
      return *value;
    }
    reject_key(key, "has the wrong type or is out of range");
  }

  toml::table table_;
  std::filesystem::path file_;
  std::set<std::string> read_keys_;
};

/// Throws InvalidInputError, also if the file has another format version.
TomlReader parse_config_file(const std::filesystem::path& file);

/// Adds the format version, and writes `file` atomically with mode 0600.
void write_config_file(toml::table table, const std::filesystem::path& file,
                       std::string_view comment_lines = {});

template <typename T>
toml::array make_toml_array(const std::vector<T>& values) {
  toml::array array;
  for (const T& value : values) array.push_back(value);
  return array;
}

}  // namespace dfamin
