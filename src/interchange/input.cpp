#include "interchange/input.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "interchange/att.h"
#include "interchange/csv.h"
#include "interchange/input_files.h"
#include "interchange/symbol_table.h"

namespace dfamin {
namespace {

/// Returns the names in the symbol tables that were written beside `paths`.
SymbolNames read_companion_names(std::span<const std::string> paths, const Shape& shape, AttDialect dialect) {
  SymbolNames names;
  for (const std::string& path : paths) {
    const std::optional table_path = find_symbol_table(path);
    if (!table_path) {
      for (const std::string& owner : list_symbol_table_owners(path)) {
        spdlog::warn("{0}: {1} is not used, because it belongs to {2}; for its names, add --symbol-table {1}",
                     path, get_symbol_table_path(owner), owner);
      }
      continue;
    }
    SymbolNames table_names = read_symbol_table(*table_path, dialect).symbol_names;
    validate_name_count(table_names, shape, *table_path);
    if (!names.empty() && names != table_names) {
      throw InvalidInputError(fmt::format("{}: symbol names differ from those of another part", *table_path));
    }
    names = std::move(table_names);
  }
  return names;
}

Part make_memory_part(const std::string& path, Automaton automaton) {
  return {.path = path,
          .shape = automaton.shape,
          .range = {0, automaton.shape.state_count},
          .rows = std::make_shared<const DenseRows>(std::move(automaton.rows))};
}

}  // namespace

Input open_input(std::span<const std::string> paths, const TextOptions& options) {
  const auto [format, files] = find_input_files(paths);
  if (format == InputFormat::kAtt) {
    AttAcceptor acceptor = read_att(files[0], options);
    return {{make_memory_part(files[0], std::move(acceptor.automaton))},
            std::move(acceptor.symbol_names),
            acceptor.file_state_count,
            files};
  }
  Input input{format == InputFormat::kPart ? open_parts(files)
                                           : std::vector{make_memory_part(files[0], read_csv(files))},
              options.symbol_names, std::nullopt, files};
  const Shape& shape = input.parts[0].shape;
  if (input.symbol_names.empty()) input.symbol_names = read_companion_names(files, shape, options.dialect);
  validate_name_count(input.symbol_names, shape);
  return input;
}

}  // namespace dfamin
