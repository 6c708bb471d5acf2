#pragma once

#include <array>
#include <cstdint>

#include "api/jump_mode.h"
#include "automaton/renumbering.h"
#include "refine/closure/region_options.h"

namespace dfamin {

inline constexpr std::uint32_t kFirstSeed = 1;
/// Chosen patterns can fail the first attempt, and collisions fail all others with a probability below 2^-64
/// up to 2^40 states. See "Collisions" in docs/design/algorithm.md.
inline constexpr std::uint32_t kMaxSeedCount = 11;
/// An input with scattered targets needs this many times RefineOptions::min_swept_state_count states for
/// sweep rounds: they cost it up to three times the processor time, which only many machines win back.
inline constexpr std::uint64_t kScatteredSweepFactor = 8;

/// No option changes the result. Only those up to `heavy_block_size` change the block
/// numbering; the limits exist so that tests reach every path with small automata.
struct RefineOptions {
  std::uint32_t seed = kFirstSeed;             ///< Of draw_hash_coefficient: the number of the attempt.
  std::array<unsigned char, 32> input_hash{};  ///< run_engine sets it, unless `seed` is kFirstSeed.
  JumpMode jump_mode = JumpMode::kAutomatic;
  /// The plain rounds that justify a jump. See jumps/jump_schedule.h.
  std::uint32_t rounds_per_jump = 1024;
  RenumberingMode renumbering_mode = RenumberingMode::kAutomatic;
  /// Smaller inputs take index rounds from the start: on few machines, their narrow rounds cost little.
  std::uint64_t min_swept_state_count = 1U << 23;
  /// Index rounds follow after at most this many sweep rounds, from 1. Each adds at most one level to
  /// kMaxLineageDepth.
  std::uint32_t max_sweep_round_count = 64;
  RegionOptions regions;
  /// The keys of a block that was born with at least this many members may be spread over all ranks.
  std::uint32_t heavy_block_size = 1U << 14;
  /// A recovery derives the 32-bit child indexes of a sweep round from the distances between siblings. So a
  /// round with more new blocks than this is committed only with a later one, unless no sweep round follows.
  std::uint32_t max_resumable_block_count = UINT32_MAX;
  /// A rank sends about this many records in one exchange, at most.
  std::uint32_t batch_record_count = 6U << 20;
  std::uint64_t verification_batch_bytes = 0;  ///< See VerificationTask::batch_bytes.
  /// In the reachability search, each rank has a bitmap of all states if either count is within its limit.
  /// The second one bounds the bitmap by 32 bytes for each state of the rank.
  std::uint32_t max_bitmap_state_count = 1U << 26;
  std::uint32_t max_bitmap_rank_count = 256;
  /// Heavy blocks are spread in rounds in which a rank has more of their keys than this for one owner.
  std::uint32_t spread_key_count = 8192;
  /// An index round takes the tree path if the last one touched at most this many states per rank. A sweep
  /// round announces up to 8 times as many new blocks per rank (sweep_split/announced_blocks.h). 0 disables
  /// both.
  std::uint32_t narrow_state_count = 64;
};

}  // namespace dfamin
