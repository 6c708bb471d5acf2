#pragma once

#include "refine/certificate/certificate_recorder.h"
#include "refine/jumps/jump_columns.h"
#include "refine/jumps/jump_schedule.h"
#include "refine/jumps/state_depths.h"
#include "refine/rounds/fingerprints.h"
#include "refine/rounds/rank_partition.h"
#include "refine/rounds/round_log.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// What a jump needs of the current round.
struct JumpRound {
  RankPartition& partition;
  Fingerprints& fingerprints;
  std::span<EdgeIndex> indexes;
  const Subscriptions& subscriptions;
  CertificateRecorder& recorder;
};

/// Makes the jumps of one epoch, when jump_schedule.h calls for them.
class JumpPlanner {
 public:
  explicit JumpPlanner(const RefineContext& context)
      : context_(context), first_round_(context.checkpoint.progress.round) {}

  /// Whether to call consider_jump in the current round. Equal on all ranks.
  bool is_check_due() const { return context_.checkpoint.progress.round >= get_next_check_round(); }

  /// Collective. If a jump is due, adds its values to the fingerprints and its records to the recorder.
  void consider_jump(const JumpRound& round, RoundLog& log);

 private:
  struct Jump {
    JumpRule rule{};
    std::uint32_t symbol = 0;
    JumpColumns columns;
  };

  /// Collective. Called once a jump is certain: commits the rounds, and makes room for
  /// `bytes_per_state`.
  using BeginJump = absl::FunctionRef<void(std::uint64_t bytes_per_state)>;

  std::uint32_t get_next_check_round() const;
  bool is_forced() const { return context_.options.jump_mode == JumpMode::kForced; }
  // These return nothing if a probe shows that the jump would not help, or if the depths exceed
  // kMaxJumpLength.
  std::optional<Jump> try_forced_jump(const JumpScope& scope, BeginJump begin_jump);
  std::optional<Jump> try_jumps(const JumpScope& scope, std::span<const JumpKind> kinds, bool uses_probes,
                                BeginJump begin_jump);
  std::optional<Jump> try_distance_jump(const JumpScope& scope, bool uses_probes, BeginJump begin_jump);
  std::optional<Jump> try_path_hash_jump(const JumpScope& scope, JumpKind kind, bool uses_probes,
                                         BeginJump begin_jump) const;
  Jump solve_distance_jump(const JumpScope& scope);
  void save_jump(const Jump& jump) const;
  void apply_jump(Jump jump, const JumpRound& round) const;

  const RefineContext& context_;
  std::uint32_t first_round_;
  std::optional<StateDepths> exact_depths_;
  SpilledArrays spilled_depths_{context_.shard};  ///< Between distance jumps.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
