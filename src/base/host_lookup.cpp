#include "base/host_lookup.h"

#include <fmt/core.h>
#include <netdb.h>

#include <array>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "base/clock.h"

namespace dfamin {
namespace {

constexpr std::chrono::milliseconds kMinLookupInterval{500};
/// With a working name server, a connection therefore goes to the current address of a replaced machine.
constexpr std::chrono::milliseconds kRefreshTimeout{100};

HostLookup resolve_host(const std::string& host, int flags) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* first_entry = nullptr;
  if (const int code = getaddrinfo(host.c_str(), nullptr, &hints, &first_entry); code != 0)
    return {.error = fmt::format("cannot resolve {}: {}", host, gai_strerror(code))};
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> entries(first_entry, freeaddrinfo);
  HostLookup lookup;
  for (const addrinfo* entry = entries.get(); entry != nullptr; entry = entry->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    if (getnameinfo(entry->ai_addr, entry->ai_addrlen, text.data(), text.size(), nullptr, 0,
                    NI_NUMERICHOST) == 0)
      lookup.addresses.emplace_back(text.data());
  }
  return lookup;
}

class CachedHost {
 public:
  HostLookup poll_lookup(const std::string& host) {
    if (future_.valid() && future_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
      auto [lookup, end_time] = future_.get();
      if (lookup.addresses.empty()) lookup.addresses = std::move(last_lookup_.addresses);
      last_lookup_ = std::move(lookup);
      next_lookup_time_ = end_time + kMinLookupInterval;
    }
    if (!future_.valid() && Clock::now() >= next_lookup_time_) start_lookup(host);
    HostLookup lookup = last_lookup_;
    lookup.is_pending |= future_.valid() && Clock::now() < start_time_ + kRefreshTimeout;
    return lookup;
  }

 private:
  using TimedLookup = std::pair<HostLookup, Clock::time_point>;

  void start_lookup(const std::string& host) {
    std::packaged_task<TimedLookup()> task([host] {
      return TimedLookup{resolve_host(host, 0), Clock::now()};
    });
    std::future<TimedLookup> future = task.get_future();
    std::thread(std::move(task)).detach();  // The process must not wait for it at its exit.
    future_ = std::move(future);
    start_time_ = Clock::now();
  }

  HostLookup last_lookup_{.is_pending = true};
  std::future<TimedLookup> future_;
  Clock::time_point start_time_;
  Clock::time_point next_lookup_time_;
};

}  // namespace

HostLookup poll_host(const std::string& host) {
  if (HostLookup lookup = resolve_host(host, AI_NUMERICHOST); lookup.error.empty()) return lookup;
  static std::mutex mutex;
  static std::map<std::string, CachedHost> hosts;
  const std::scoped_lock lock(mutex);
  try {
    return hosts[host].poll_lookup(host);
  } catch (const std::exception& error) {  // No thread or memory for the lookup.
    return {.error = fmt::format("cannot resolve {}: {}", host, error.what())};
  }
}

}  // namespace dfamin
