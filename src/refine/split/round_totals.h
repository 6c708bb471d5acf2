#pragma once

#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Equal on all ranks.
struct RoundTotals {
  static constexpr LocalCount kUnknownCount = UINT32_MAX;

  // Functions of the input alone:
  PackedId split_block_count = 0;
  PackedId new_block_count = 0;
  PackedId renumbered_size = 0;  ///< The weighted size of the new blocks.
  PackedId touched_count = 0;
  // Dependent on the ranks:
  LocalCount max_rank_touched_count = kUnknownCount;  ///< Unknown before the first round of an epoch.
  LocalCount max_rank_key_count = kUnknownCount;      ///< Known only after a BlockSplit.
  PackedId heavy_key_count = 0;
  LocalCount max_link_heavy_key_count = 0;  ///< The most heavy keys that one rank had for one owner.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
