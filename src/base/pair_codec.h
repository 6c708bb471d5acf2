// A code for arrays of 64-bit values in which neighbors mostly have equal high halves, and low halves that
// ascend with the position. A value whose high half is 0 must be 0. The interface is that of sparse_codec.h.
#pragma once

#include "base/record_codec.h"
#include "base/sort.h"

namespace dfamin {

/// The first record has the first position as `low`. In the others, `low` is the low half less the position,
/// or that of the record before for a value of 0.
struct PairRecord {
  std::uint32_t high;
  std::uint32_t low;
};

class PairEncoder {
 public:
  /// Sets the elements [`first`, `end`) to `get_value(position)`. Requires that they directly follow the
  /// earlier ones.
  void add_values(std::uint32_t first, std::uint32_t end, auto get_value) {
    if (first == end) return;
    if (records_.empty()) records_.push_back({0, first});
    std::uint32_t low = records_.back().low;
    records_.resize(records_.size() + (end - first));
    PairRecord* record = records_.end() - (end - first);
    for (std::uint32_t position = first; position < end; ++position) {
      const std::uint64_t value = get_value(position);
      assert(value == 0 || get_high(value) != 0);
      low = select_value(value != 0, get_low(value) - position, low);
      *record++ = {get_high(value), low};
    }
  }

  /// Starts a new array.
  Bytes take_bytes() {
    Bytes bytes = records_.empty() ? Bytes() : encode_records(records_);
    bytes.shrink_to_fit();
    records_.clear();
    return bytes;
  }

 private:
  Buffer<PairRecord> records_;
};

class PairDecoder {
 public:
  /// `size` is that of the array. Throws CorruptDataError.
  PairDecoder(ByteSpan bytes, std::uint32_t size) {
    if (!bytes.empty()) records_ = decode_records(bytes).reinterpret_as<PairRecord>();
    if (!records_.empty() && records_[0].low + records_.size() - 1 > size)
      throw CorruptDataError("encoded pairs exceed the size of their array");
  }

  /// Calls `visit(position, value)` for the encoded elements, in ascending order.
  void for_each_value(auto visit) const {
    for (std::uint32_t index = 1; index < records_.size(); ++index) {
      const std::uint32_t position = records_[0].low + index - 1;
      const PairRecord record = records_[index];
      visit(position, select_value(record.high != 0, pack_pair(record.high, record.low + position), 0));
    }
  }

 private:
  Buffer<PairRecord> records_;
};

struct PairCodec {
  using Encoder = PairEncoder;
  using Decoder = PairDecoder;
};

}  // namespace dfamin
