// Whole automata and columns, moved between memory and part files or a SegmentStore.
#pragma once

#include "automaton/dataset.h"
#include "automaton/part.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Validates `parts`, and returns all their rows. Requires that they passed validate_coverage.
Automaton load_parts(std::span<const Part> parts, const ReadOptions& options);

/// Stores one piece per chunk. Its transition checksum is checksum_rows(0, automaton.rows).
StoredAutomaton store_automaton(SegmentStore& store, const Automaton& automaton);

/// Throws CorruptDataError unless the pieces cover all states exactly once.
Automaton load_automaton(SegmentStore& store, const StoredAutomaton& stored);

Bytes load_column_bytes(SegmentStore& store, const Dataset& column, std::size_t record_size);

/// Returns the records of all states. Throws CorruptDataError unless the pieces are adjacent from state 0.
template <Serializable Record>
Buffer<Record> load_column(SegmentStore& store, const Dataset& column) {
  return load_column_bytes(store, column, sizeof(Record)).template reinterpret_as<Record>();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
