// The durable progress of a job.
#pragma once

#include <cstdint>
#include <vector>

#include "api/phase.h"
#include "automaton/certificate.h"
#include "automaton/renumbering.h"

namespace dfamin {

struct Progress {
  Phase phase = Phase::kLoad;
  std::uint32_t round = 0;  ///< The number of finished rounds.
  std::uint64_t block_count = 1;
  std::uint64_t numbering_digest = 0;
  /// The states that Phase::kReachability has reached so far. For display, and not part of a checkpoint.
  std::uint64_t reached_state_count = 0;
};

/// The updates and the certificate records of some ranks in some rounds.
struct LogSegment {
  SegmentRef segment;
  std::uint64_t first_state = 0;  ///< A state of the writer. Its owner replays the segment.
};

/// How far the search for the exact depths has come, in its steps.
struct DepthSchedule {
  std::uint64_t step_count = 0;
  std::uint64_t next_tree_step =
      0;  ///< When it next carries the depths down its tree. 0 until it has a tree.
};

/// The pointer jumpings that save their progress.
enum class LinkKind : std::uint32_t { kNone, kExactDepths, kPathHashes };

/// A jump of which only the round remains.
struct FinishedJump {
  std::uint32_t round = 0;  ///< 0 if there is none.
  JumpRule rule = JumpRule::kDistance;
  std::uint32_t symbol = 0;  ///< Of kPathHash.
  Dataset records;           ///< The JumpRecord of each state.
};

/// What the jumps have computed beyond their certificates. It saves time, and changes no block number.
struct JumpProgress {
  Dataset depths;  ///< For each state, an upper bound on its distance from the start. May be empty.
  std::uint32_t has_exact_depths = 0;
  Dataset values;  ///< For each state, a lower bound on its value in the jump of this round. May be empty.
  Dataset search_states;  ///< For each state, its parent and whether it awaits an expansion at `depths`. May
                          ///< be empty.
  DepthSchedule depth_schedule;
  Dataset equation;  ///< The JumpRecord of each state before the solver of this round has run. May be empty.
  std::uint32_t equation_direction = 0;  ///< Its Direction.
  FinishedJump finished_jump;
  Dataset links;  ///< The link of each state in an unfinished pointer jumping of `link_kind`.
  LinkKind link_kind = LinkKind::kNone;
  Dataset value_states;  ///< The ExpansionState of each state at `values`. If empty, all await an expansion.
};

/// When the sweep rounds run closures and path hashes, and when they end. A function of the input alone.
struct SweepSchedule {
  std::uint32_t next_path_hash_round = 0;
  std::uint32_t failed_hash_count = 0;  ///< The path hashes since the last one that gained.
  std::uint32_t closure_pause_end = 0;  ///< A round.
  std::uint32_t first_index_round = 0;
  std::uint64_t plain_round = 0;    ///< The round after the last wide closure. It has no closure.
  std::uint64_t value_count = 0;    ///< The values that all closures have raised.
  std::uint64_t change_count = 0;   ///< The states that all sweep rounds have renumbered.
  std::uint64_t touched_count = 0;  ///< The states that they have touched.
  /// The values that path hashes have computed, less an allowance for the blocks of their rounds.
  std::uint64_t wasted_value_count = 0;
};

/// What a recovery would otherwise compute again. A function of the input alone.
struct StoredRegions {
  Bytes weights;   ///< The encoded weight of each region. Empty if nothing is stored.
  Dataset states;  ///< The RegionRecord of each state.
};

/// Everything that is needed to resume a job, on any number of ranks. It names only durable segments.
struct Checkpoint {
  /// The lowest block that was born in `round` or later. Requires `round` <= `progress.round`.
  StateNumber get_first_block(std::uint32_t round) const { return round == 0 ? 1 : block_counts[round - 1]; }

  StoredAutomaton input;
  std::uint64_t input_checksum = 0;  ///< The transition checksum, computed from the user's files.
  IdWidth id_width = IdWidth::k32;   ///< Of the engine, and so of the records in its datasets and its log.
  Renumbering renumbering;

  Progress progress;
  std::vector<LogSegment> log;
  std::vector<SegmentRef> log_indexes;      ///< Segments that list the LogSegments of older rounds.
  std::vector<StateNumber> block_counts;    ///< After each finished round.
  std::uint32_t next_jump_check_round = 0;  ///< A function of the input alone.
  JumpProgress jump_progress;
  SweepSchedule sweep_schedule;
  StoredRegions regions;
  Bytes vote_history;  ///< The symbols that the next path hashes choose from. A function of the input alone.
  Quotient quotient;   ///< Filled in as the phases finish.
  std::uint32_t output_chunk_count = 0;  ///< The input chunks whose output rows are in `quotient`.
  Bytes verification_progress;
  TableDigests table_digests;  ///< Of a job of shard files, once the check of its grouping has passed.
  std::uint64_t digest = 0;    ///< Of the verified output, in Phase::kDone.

  // In Phase::kDone, and not encoded. See VerifiedResult.
  StateNumber reachable_state_count = 0;
  std::uint64_t state_map_digest = 0;
  std::uint64_t verified_input_digest = 0;
  Buffer<VerifiedPiece> row_pieces;  ///< Those that this rank has verified.
  Buffer<VerifiedPiece> state_map_pieces;
};

/// Returns the segments of all its fields of type Dataset.
std::vector<SegmentRef> list_dataset_segments(const Checkpoint& checkpoint);

/// Returns the segments of its log, and their indexes, which it reads from `store`.
std::vector<SegmentRef> list_log_segments(SegmentStore& store, const Checkpoint& checkpoint);

/// Returns the fields that name no segments, which all ranks need.
Checkpoint remove_segments(Checkpoint checkpoint);

Bytes encode_checkpoint(const Checkpoint& checkpoint);

/// Throws CorruptDataError or UnsupportedVersionError.
Checkpoint decode_checkpoint(ByteSpan encoded);

}  // namespace dfamin
