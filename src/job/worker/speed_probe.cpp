#include "job/worker/speed_probe.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <bit>

#include "base/hash.h"

namespace dfamin {
namespace {

constexpr int kRankNiceIncrement = 5;

/// Returns the steps per second. Random accesses to a large table predict the speed of a job, and those to a
/// table in the cache do not. See journal/waiting.md.
double access_table(std::span<volatile std::uint64_t> table, Clock::time_point deadline) {
  constexpr std::uint64_t kStepsPerClockRead = 4096;
  const Clock::time_point start_time = Clock::now();
  const std::size_t mask = table.size() - 1;
  std::uint64_t step = 0;
  do {
    for (const std::uint64_t end = step + kStepsPerClockRead; step < end; ++step) {
      const std::uint64_t hash = mix_bits(step);
      table[hash & mask] = table[hash >> 32 & mask] + hash;
    }
  } while (Clock::now() < deadline);
  return static_cast<double>(step) / std::chrono::duration<double>(Clock::now() - start_time).count();
}

double measure_speed(unsigned thread_count, const SpeedRequest& request) {
  std::vector<Buffer<std::uint64_t>> tables(thread_count);
  const auto run_threads = [&](Clock::duration duration) {
    const Clock::time_point deadline = Clock::now() + duration;
    std::vector<std::future<double>> speeds;
    speeds.reserve(thread_count);
    for (Buffer<std::uint64_t>& table : tables) {
      speeds.push_back(std::async(std::launch::async, [&] {
        lower_thread_priority();
        if (table.empty())
          table = Buffer<std::uint64_t>(std::bit_floor(request.table_bytes / sizeof table[0]), 0);
        return access_table(table, deadline);
      }));
    }
    double total_speed = 0;
    for (std::future<double>& speed : speeds) total_speed += speed.get();
    return total_speed / thread_count;
  };
  run_threads(kQuotaPeriod);  // Touches the tables, and uses up the quota that the idle node has left.
  const double speed = run_threads(request.duration);
  spdlog::info("event=speed_measured million_accesses_per_second={:.1f}", speed / 1e6);
  return speed;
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
    const auto decoded = decode_message<SpeedRequest>(request);
    measurement_ = std::async(std::launch::async, [=] {
      responder.send_reply(encode_message(measure_speed(thread_count, decoded)));
    });
  });
}

SpeedProbe::~SpeedProbe() { transport_.unregister_handler(kSpeedMethod); }

}  // namespace dfamin
