// Runs the engine on threads, with seeded crashes in the middle of any collective operation.
#pragma once

#include "base/memory_store.h"
#include "engine/engine.h"
#include "tests/engine/collecting_store.h"
#include "tests/engine/test_automata.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {

/// Stores `input` in pieces of random sizes, as uploads of unequal parts do.
Dataset store_in_random_pieces(SegmentStore& store, const Automaton& input, RandomEngine& random);

/// Stores the rows of `input` in a random order, as an uploader may.
Dataset store_in_permuted_pieces(SegmentStore& store, const Automaton& input, RandomEngine& random);

class SimulatedJob final : private ProgressSink {
 public:
  SimulatedJob(const Automaton& input, Rank rank_count, std::uint64_t seed, IdWidth id_width = IdWidth::k32);

  /// Replaces the stored input, before the first epoch.
  void store_permuted_input(const Automaton& input) {
    checkpoint_.input.rows = store_in_permuted_pieces(store_, input, random_);
  }

  /// Runs from the last committed checkpoint. If `operation_limit` is not 0, a rank crashes at that many
  /// collective operations. Returns whether the job finished.
  bool run_epoch(const RefineOptions& options, std::uint64_t operation_limit = 0);

  /// Rank 0 crashes after each commit of this round, unless the rounds are over.
  void schedule_commit_crashes(std::uint32_t round) { crash_round_ = round; }

  /// Rank 0 crashes once, after the commit of this stage.
  void schedule_stage_crash(RenumberingStage stage) { crash_stage_ = stage; }

  void disable_checkpoint_timer() { timer_period_ = 0; }
  void expire_timer_at_each_poll() { timer_period_ = 1; }

  /// Loses, restarts or brings back a random shard. The others keep their caches.
  void change_membership();

  /// Overwrites all scratch files with zeros after this many more reports of progress.
  void schedule_scratch_damage(std::int64_t report_count) { reports_until_damage_ = report_count; }
  std::uint32_t get_scratch_error_count() const { return scratch_error_count_; }

  const Checkpoint& get_checkpoint() const { return checkpoint_; }
  Checkpoint& get_checkpoint() { return checkpoint_; }
  /// The collective operations of the last epoch.
  std::uint64_t get_operation_count() const { return operation_count_; }
  /// Whether the ranks of the last epoch could read each other's arrays.
  bool has_shared_memory() const { return has_shared_memory_; }
  Automaton load_output();
  std::vector<StateId> load_state_map();

 private:
  void report_progress(const Progress& progress) override;
  bool poll_checkpoint_timer() override { return timer_period_ != 0 && random_() % timer_period_ == 0; }
  void commit_checkpoint(const Checkpoint& checkpoint) override;

  Shape shape_;
  std::uint64_t input_checksum_ = 0;
  RandomEngine random_;
  CollectingStore store_;
  Checkpoint checkpoint_;
  TemporaryDirectory directory_;
  ScratchSpace scratch_space_{directory_.get_path() / "scratch"};
  const EngineOperations& operations_;
  std::vector<std::unique_ptr<RankEngine>> engines_;  ///< By shard. Null for a vacant one.
  std::atomic<std::int64_t> reports_until_damage_ = -1;
  std::uint32_t scratch_error_count_ = 0;
  std::vector<MemoryShare> shard_shares_;
  std::optional<std::uint32_t> crash_round_;
  std::optional<RenumberingStage> crash_stage_;
  std::uint32_t timer_period_ = 3;  ///< The mean number of polls for each expiry, or 0 for none.
  bool has_shared_memory_ = false;
  std::uint64_t operation_count_ = 0;
};

}  // namespace dfamin
