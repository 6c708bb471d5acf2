// Options that local commands and cluster commands both have.
#pragma once

#include <string>

#include "automaton/types.h"
#include "cli/commands.h"
#include "interchange/output_path.h"
#include "refine/options.h"

namespace dfamin {

/// Also sets `thread_count` to its default.
void add_thread_option(CLI::App& command, unsigned& thread_count);

void add_jumps_option(CLI::App& command, JumpMode& jump_mode);

void add_id_bits_option(CLI::App& command, IdWidth& min_id_width);

/// Adds `--att-dialect` and `--symbol-table`.
void add_text_options(CLI::App& command, TextOptions& options);

void add_output_options(CLI::App& command, OutputPaths& paths);

/// Throws InvalidInputError if the output file might number its states otherwise than the state map.
void validate_state_map(const OutputPaths& paths, const TextOptions& options, StateNumber start_state);

}  // namespace dfamin
