#pragma once

#include "automaton/certificate.h"
#include "rows/ids.h"
#include "shard/placement.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The part of one state in a jump, as a save stores it.
struct JumpRecord {
  /// The `parameter` of a state that is alone in its block. Any other state is *active*, and its `value`
  /// solves the equation of the jump's rule (automaton/certificate.h).
  static constexpr std::uint32_t kFixed = UINT32_MAX;

  std::uint32_t parameter = kFixed;  ///< The floor of a distance, or the addend of a path hash.
  std::uint32_t source_tag = 0;      ///< Unless it is 0, the source has this tag, and the length `parameter`.
  std::uint64_t value = 0;
};

/// The fields of the JumpRecord of each state, by LocalIndex.
struct JumpColumns {
  struct SourceTag {
    LocalIndex index;
    std::uint32_t tag;
  };

  Buffer<std::uint32_t> parameters;
  Buffer<SourceTag> source_tags;  ///< Only those that are not 0, by ascending index.
  Buffer<std::uint64_t> values;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
