// CSV and TSV edge lists: edge files (source, symbol, target) and label files (state, label, start).
#pragma once

#include <string>
#include <vector>

#include "rows/ids.h"

namespace dfamin {

class LineWriter;

/// Returns "NAME.labels.csv" for "NAME.csv", and likewise for ".tsv" and before ".zst" or ".gz".
std::string get_label_path(const std::string& edge_path);

/// Returns nothing if `paths` has a label file. Otherwise returns the label files at get_label_path of each
/// path, or of the target of a link. Throws InvalidInputError.
std::vector<std::string> find_label_files(std::span<const std::string> paths);

/// Reads a complete automaton from files of both kinds, in any order. Requires at least one path. Throws
/// InvalidInputError.
Automaton read_csv(std::span<const std::string> paths);

/// Writes `rows`, which begin at `first_state`, to an edge file and its label file.
void write_csv(LineWriter& edges, LineWriter& labels, char separator, const DenseRows& rows,
               StateId first_state, StateId start_state);

}  // namespace dfamin
