#include "job/worker/speed_probe.h"

#include <sys/resource.h>
#include <unistd.h>

#include <thread>

#include "base/hash.h"

namespace dfamin {
namespace {

constexpr int kRankNiceIncrement = 5;

/// Returns the steps per second. Like a round, a step hashes and updates a table in the second-level cache.
double run_kernel(Clock::time_point start_time, Clock::duration duration) {
  constexpr std::size_t kTableSize = 1 << 15;
  std::vector<std::uint64_t> table(kTableSize);
  volatile std::uint64_t* const entries = table.data();
  std::uint64_t step_count = 0;
  for (Clock::time_point now = Clock::now(); now < start_time + duration; now = Clock::now()) {
    for (std::uint64_t step = step_count; step < step_count + kTableSize; ++step) {
      const std::uint64_t hash = mix_bits(step);
      entries[hash % kTableSize] = entries[(hash >> 32) % kTableSize] + hash;
    }
    if (now >= start_time) step_count += kTableSize;
  }
  return static_cast<double>(step_count) / std::chrono::duration<double>(duration).count();
}

double measure_speed(unsigned thread_count, Clock::duration duration) {
  // The first period uses up the quota that the idle node has left.
  const Clock::time_point start_time = Clock::now() + kQuotaPeriod;
  std::vector<std::future<double>> speeds(thread_count);
  for (std::future<double>& speed : speeds) {
    speed = std::async(std::launch::async, [=] {
      lower_thread_priority();
      return run_kernel(start_time, duration);
    });
  }
  double total_speed = 0;
  for (std::future<double>& speed : speeds) total_speed += speed.get();
  return total_speed / thread_count;
}

}  // namespace

void lower_thread_priority() {
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + kRankNiceIncrement);
}

SpeedProbe::SpeedProbe(Transport& transport, unsigned thread_count) : transport_(transport) {
  transport.register_handler(kSpeedMethod, [=, this](NodeId, const Bytes& request,
                                                     const Responder& responder) {
    if (measurement_.valid() && measurement_.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
      return responder.send_error("another measurement is running");
    const auto duration = decode_message<std::chrono::milliseconds>(request);
    measurement_ = std::async(std::launch::async, [=] {
      responder.send_reply(encode_message(measure_speed(thread_count, duration)));
    });
  });
}

SpeedProbe::~SpeedProbe() { transport_.unregister_handler(kSpeedMethod); }

}  // namespace dfamin
