// CSV and TSV edge lists: edge files (source, symbol, target) and label files (state, label, start).
#pragma once

#include <string>

#include "automaton/types.h"

namespace dfamin {

/// Returns "NAME.labels.csv" for "NAME.csv", and likewise for ".tsv" and before ".zst" or ".gz".
std::string get_label_path(const std::string& edge_path);

/// Reads a complete automaton from files of both kinds, in any order. If `paths` has no label file, those at
/// get_label_path are read. Requires at least one path. Throws InvalidInputError.
Automaton read_csv(std::span<const std::string> paths);

/// Writes `rows`, which begin at `first_state`, to the edge file `path` and to its label file.
void write_csv(const std::string& path, char separator, const DenseRows& rows, StateId first_state,
               StateId start_state);

}  // namespace dfamin
