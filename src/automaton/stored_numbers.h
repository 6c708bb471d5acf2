// The stored forms of the types that have a StateNumber. Each such number takes the bytes of an IdWidth.
// Writers choose 32 bits wherever those suffice, which is the form that all releases read.
#pragma once

#include "automaton/dataset.h"

namespace dfamin {

/// Throws std::overflow_error if `number` does not fit `width`.
void write_number(ByteWriter& writer, StateNumber number, IdWidth width);
void write_shape(ByteWriter& writer, const Shape& shape, IdWidth width);
/// Without their count.
void write_segments(ByteWriter& writer, std::span<const DatasetSegment> segments, IdWidth width);
void write_dataset(ByteWriter& writer, const Dataset& dataset, IdWidth width);

// These throw CorruptDataError.

StateNumber read_number(ByteReader& reader, IdWidth width);
Shape read_shape(ByteReader& reader, IdWidth width);
DatasetSegment read_segment(ByteReader& reader, IdWidth width);
Dataset read_dataset(ByteReader& reader, IdWidth width);

}  // namespace dfamin
