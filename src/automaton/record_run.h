// The coding of certificate records in the log, in messages and in stored pieces. A *run* has records of one
// round, kind and lane, each with a key that stands for its block.
#pragma once

#include <compare>
#include <span>

#include "automaton/certificate.h"
#include "base/packed_integer.h"

namespace dfamin {

/// Ordered as the records of a state.
struct RecordColumn {
  auto operator<=>(const RecordColumn&) const = default;  // NOLINT(modernize-use-nullptr): false positive.

  std::uint32_t round = 0;
  RecordKind kind = RecordKind::kValue;
  std::uint16_t lane = 0;
};

struct KeyedValue {
  std::uint32_t key;
  PackedUint64 value;
};

/// A view of an encoded run.
struct RecordRun {
  /// Throws CorruptDataError.
  Buffer<KeyedValue> decode_values() const;

  RecordColumn column;
  ByteSpan encoded_values;
};

/// The run is smallest if the keys ascend.
void append_run(Bytes& output, RecordColumn column, std::span<const KeyedValue> values);

/// Throws CorruptDataError.
RecordRun read_run(ByteReader& reader);

}  // namespace dfamin
