// Columns of states that either IdWidth may have written. The size of a piece tells which.
#pragma once

#include <fmt/core.h>

#include "automaton/types.h"
#include "base/record_codec.h"

namespace dfamin {

/// Converts `records`, which are `count` states of 4 or of 8 bytes each. All bits set stand for no state.
/// Throws CorruptDataError if the size is another, or a state does not fit `Id`.
template <typename Id>
Buffer<Id> convert_state_column(Bytes records, std::size_t count) {
  using OtherId = std::conditional_t<sizeof(Id) == sizeof(std::uint32_t), std::uint64_t, std::uint32_t>;
  if (records.size() == count * sizeof(Id)) return std::move(records).reinterpret_as<Id>();
  if (records.size() != count * sizeof(OtherId))
    throw CorruptDataError(fmt::format("column has {} bytes, expected {} states", records.size(), count));
  constexpr Id kNoId = std::numeric_limits<Id>::max();
  Buffer<Id> states;
  states.reserve(count);
  for (const OtherId state : std::move(records).reinterpret_as<OtherId>()) {
    const bool is_state = state != std::numeric_limits<OtherId>::max();
    if (is_state && state >= kNoId)
      throw CorruptDataError(fmt::format("column has the state {}, expected less than {}", state, kNoId));
    states.push_back(is_state ? static_cast<Id>(state) : kNoId);
  }
  return states;
}

}  // namespace dfamin
