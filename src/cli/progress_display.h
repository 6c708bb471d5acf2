#pragma once

#include <mutex>
#include <string>

#include "base/clock.h"

namespace dfamin {

/// Shows progress on standard error: on a terminal as one redrawn line with a bar, and elsewhere as a plain
/// line for each new stage and every few seconds. Thread-safe.
class ProgressDisplay {
 public:
  ProgressDisplay();
  ~ProgressDisplay() { finish_line(); }

  /// `fraction` is from 0 to 1.
  void show_progress(const std::string& stage, double fraction, const std::string& details);

  /// Leaves the bar as it is.
  void show_message(const std::string& stage, const std::string& details);

  /// Prints a whole line that stays.
  void show_event(const std::string& kind, const std::string& details);

  /// Keeps the current line on a terminal.
  void finish_line();

 private:
  const bool is_terminal_;
  std::mutex mutex_;   ///< Guards all members below.
  std::string stage_;  ///< Empty if nothing was shown since finish_line.
  double fraction_ = 0;
  Clock::time_point next_update_time_;
};

}  // namespace dfamin
