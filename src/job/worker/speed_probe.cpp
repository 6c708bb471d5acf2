#include "job/worker/speed_probe.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <random>

#include "job/worker/system_clocks.h"

namespace dfamin {
namespace {

constexpr int kRankNiceIncrement = 5;

struct ThreadSample {
  double cpu_seconds = 0;
  double sort_count = 0;
};

/// Sorting mixes branches, loads and arithmetic, so that no single unit of a processor decides its speed.
ThreadSample sort_until(Clock::time_point deadline) {
  std::array<std::uint32_t, 4096> values{};
  std::minstd_rand random;
  const std::chrono::microseconds start_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
  ThreadSample sample;
  do {
    std::ranges::generate(values, std::ref(random));
    std::ranges::sort(values);
    random.seed(values[1] + random());
    ++sample.sort_count;
  } while (Clock::now() < deadline);
  sample.cpu_seconds =
      std::chrono::duration<double>(read_clock(CLOCK_THREAD_CPUTIME_ID) - start_time).count();
  return sample;
}

NodeSpeed measure_speed(unsigned thread_count, std::chrono::milliseconds duration) {
  // The first period uses up the quota that the idle node has left.
  const Clock::time_point start_time = Clock::now() + kQuotaPeriod;
  std::vector<std::future<ThreadSample>> samples(thread_count);
  for (std::future<ThreadSample>& sample : samples) {
    sample = std::async(std::launch::async, [=] {
      lower_thread_priority();
      sort_until(start_time);
      return sort_until(start_time + duration);
    });
  }
  ThreadSample total;
  for (std::future<ThreadSample>& future : samples) {
    const ThreadSample sample = future.get();
    total = {total.cpu_seconds + sample.cpu_seconds, total.sort_count + sample.sort_count};
  }
  const NodeSpeed speed{total.cpu_seconds / thread_count / std::chrono::duration<double>(duration).count(),
                        total.sort_count / total.cpu_seconds};
  spdlog::info("event=speed_measured cpu_share={:.2f} processor_speed={:.0f}", speed.cpu_share,
               speed.processor_speed);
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
    const auto duration = decode_message<std::chrono::milliseconds>(request);
    measurement_ = std::async(std::launch::async, [=] {
      responder.send_reply(encode_message(measure_speed(thread_count, duration)));
    });
  });
}

SpeedProbe::~SpeedProbe() { transport_.unregister_handler(kSpeedMethod); }

}  // namespace dfamin
