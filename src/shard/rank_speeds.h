#pragma once

#include <vector>

#include "base/clock.h"
#include "collective/communicator.h"

namespace dfamin {

/// Which ranks are slow. Equal on all ranks.
class RankSpeeds {
 public:
  /// What a rank needs for all of its share of some work.
  struct Times {
    /// Includes the waits for slow ranks, which make the others seem slow too.
    Clock::duration wall{};
    /// Has no waits, but misses the processes with which the rank competes.
    Clock::duration processor{};
  };

  /// Collective: one exchange.
  void update_speeds(Communicator& communicator, Times own_times);

  /// Returns the fraction of its share that `rank` finishes in the time of the median rank. That is 1 unless
  /// it is slow.
  double get_speed(Rank rank) const { return speeds_.empty() ? 1 : speeds_[rank]; }
  bool is_slow(Rank rank) const { return get_speed(rank) < 1; }

 private:
  std::vector<double> speeds_;
};

}  // namespace dfamin
