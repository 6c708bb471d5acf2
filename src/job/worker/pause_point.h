// Lets a test hold a job at a chosen point. See "Pause points" in docs/design/testing.md.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "checkpoint/checkpoint.h"

namespace dfamin {

/// The content of the file JOB.pause. A job pauses where all fields hold.
struct PauseCondition {
  std::string phase;         ///< Empty for any.
  std::uint32_t round = 0;   ///< At least this many rounds are finished.
  std::string step;          ///< Empty for any.
  bool is_save = false;      ///< Whether `phase` and `round` are those of a checkpoint, not a report.
  std::uint32_t number = 0;  ///< Distinguishes it from an equal condition before it.

  bool operator==(const PauseCondition&) const = default;
};

/// The pause point of one epoch, on rank 0. Inactive unless the environment variable
/// DFAMIN_TEST_PAUSE_DIRECTORY names a directory that has the file JOB.pause when the epoch starts. Only
/// tests set it, because a paused job keeps its nodes from all other jobs of its priority.
class PausePoint {
 public:
  /// A pause also ends when `is_aborted` returns true.
  PausePoint(const std::string& job_name, std::function<bool()> is_aborted);

  /// Whether the job should save as often as it can, so that a short job reaches the condition too.
  bool awaits_save() const { return condition_ && condition_->is_save; }

  /// If the condition holds for the arguments, writes them to JOB.paused, and blocks until JOB.pause changes.
  void pause_if_reached(const Progress& progress, std::string_view step_name, bool is_save);

  // Both are thread-safe.
  bool is_paused() const { return is_paused_; }
  double get_paused_seconds() const { return paused_seconds_; }  ///< Of the pauses that have ended.

 private:
  std::optional<PauseCondition> read_condition() const;

  std::filesystem::path condition_file_;
  std::function<bool()> is_aborted_;
  std::optional<PauseCondition> condition_;
  std::atomic<bool> is_paused_ = false;
  std::atomic<double> paused_seconds_ = 0;
};

}  // namespace dfamin
