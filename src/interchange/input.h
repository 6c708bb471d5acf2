// Opens the input files of a command, in any format.
#pragma once

#include "automaton/part.h"
#include "compact/mapped_automaton.h"
#include "interchange/text_format.h"
#include "shardfile/grouping.h"

namespace dfamin {

struct Input {
  std::vector<Part> parts;  ///< As from open_parts. Text or shard files are one part with its rows in memory.
  SymbolNames symbol_names;
  std::optional<StateNumber> file_state_count;             ///< Of AT&T text, before a sink is added.
  std::shared_ptr<const ShardMapping> shards;              ///< Of shard files.
  std::vector<ShardFile> shard_files;                      ///< From open_input, which then returns no part.
  std::shared_ptr<const compact::MappedAutomaton> mapped;  ///< Of .dfz files.
  std::vector<std::string> files;
  std::vector<InputFile> protected_files;        ///< Those of the options, and the implicit inputs.
  std::optional<std::string> renumbered_symbol;  ///< As in AttAcceptor.

  std::uint32_t get_symbol_count() const {
    return parts.empty() ? shard_files[0].header.shape.symbol_count : parts[0].shape.symbol_count;
  }
  bool is_att() const { return file_state_count.has_value(); }
};

/// Opens the result of find_input_files. Without names in `options`, parts and edge lists have those of the
/// symbol tables beside them. Of shard files it reads only the headers. Throws InvalidInputError.
Input open_input(std::span<const std::string> paths, const TextOptions& options);

/// As open_input, for a command that computes in this process. It groups shard files on `thread_count`
/// threads.
Input open_local_input(std::span<const std::string> paths, const TextOptions& options, unsigned thread_count);

}  // namespace dfamin
