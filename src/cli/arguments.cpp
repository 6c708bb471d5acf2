#include "cli/arguments.h"

#include <CLI/CLI.hpp>

namespace dfamin {
namespace {

/// Keeps CLI11 from reading `[a]` as a list, and from taking the argument after `--option=` as its value.
/// No argument can contain it.
constexpr char kValueGuard = '\0';

std::string remove_leading_zeros(std::string text) {
  const std::size_t index = std::min(text.find_first_of("0123456789"), text.size());
  while (text[index] == '0' && std::isdigit(static_cast<unsigned char>(text[index + 1])) != 0)
    text.erase(index, 1);
  return text;
}

void add_value_transforms(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    const bool is_integer = type_name.starts_with("INT") || type_name.starts_with("UINT");
    option->transform([is_integer, is_named = option->nonpositional()](std::string text) {
      if (text.ends_with(kValueGuard)) text.pop_back();
      if (text.empty() && (is_integer || is_named)) throw CLI::ValidationError("value is empty");
      return is_integer ? remove_leading_zeros(text) : text;
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) add_value_transforms(*subcommand);
}

}  // namespace

void parse_arguments(CLI::App& app, std::vector<std::string> arguments) {
  add_value_transforms(app);
  for (std::string& argument : arguments) {
    if (argument.ends_with(']') || (argument.starts_with("--") && argument.ends_with('=')))
      argument += kValueGuard;
  }
  std::ranges::reverse(arguments);
  app.parse(std::move(arguments));
}

}  // namespace dfamin
