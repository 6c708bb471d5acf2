#pragma once

#include "automaton/certificate.h"
#include "rows/ids.h"
#include "shard/placement.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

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
