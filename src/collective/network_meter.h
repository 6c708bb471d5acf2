#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>

namespace dfamin {

/// The network as one node has seen it. The defaults hold until it has been measured.
struct NetworkEstimate {
  double round_trip_seconds = 0.002;
  double bytes_per_second = 40e6;  ///< To all peers together.
};

/// Derives a NetworkEstimate from acknowledgments. Not thread-safe.
class NetworkMeter {
 public:
  const NetworkEstimate& get_estimate() const { return estimate_; }

  /// The estimate is the median of each group of samples.
  void record_round_trip(std::chrono::duration<double> time) {
    round_trips_[sample_count_++ % round_trips_.size()] = time.count();
    if (sample_count_ % round_trips_.size() != 0) return;
    std::ranges::sort(round_trips_);
    estimate_.round_trip_seconds = round_trips_[round_trips_.size() / 2];
  }

  /// The estimate is the best rate of a large burst, since busy receivers and latency only lower the rate.
  void record_burst(std::uint64_t size, std::chrono::duration<double> time) {
    if (size < kMinBurstSize) return;
    peak_rate_ = std::max(peak_rate_, static_cast<double>(size) / time.count());
    estimate_.bytes_per_second = peak_rate_;
  }

 private:
  static constexpr std::uint64_t kMinBurstSize = 2 << 20;

  NetworkEstimate estimate_;
  std::array<double, 9> round_trips_{};
  std::uint64_t sample_count_ = 0;
  double peak_rate_ = 0;
};

}  // namespace dfamin
