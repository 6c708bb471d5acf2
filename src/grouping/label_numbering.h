#pragma once

#include "grouping/state_numbering.h"
#include "shardfile/stored_mapping.h"

namespace dfamin::grouping {

struct RowLabels {
  Buffer<Label> labels;            ///< Of each row of this rank.
  Buffer<Repetition> repetitions;  ///< Of matches, ascending. Each `row` is one of this rank.
  std::uint64_t label_count = 0;
  Dataset label_table;  ///< On rank 0.
};

/// Collective. Numbers the rule sets of all ranks by a sample sort, and stores the label table. `pieces` have
/// the matches of this rank's rows. Throws InvalidInputError on every rank if there are too many sets.
RowLabels assign_labels(const Context& context, const StateNumbering& numbering,
                        std::span<const StoredPiece> pieces);

}  // namespace dfamin::grouping
