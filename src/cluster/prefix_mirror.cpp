#include "cluster/prefix_mirror.h"

#include <spdlog/spdlog.h>

#include "base/periodic_task.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

// When N nodes start together, watches would cost etcd N * N messages. A mirror that sees more than
// kBurstSize changes polls instead, until the burst is over.
constexpr std::size_t kBurstSize = 50;
constexpr auto kBurstPollInterval = 700ms;
constexpr auto kRetryInterval = 100ms;

}  // namespace

PrefixMirror::PrefixMirror(EtcdClient& etcd, std::string prefix, Callback callback)
    : etcd_(etcd),
      prefix_(std::move(prefix)),
      callback_(std::move(callback)),
      thread_([this](const std::stop_token& stop_token) { follow_prefix(stop_token); }) {}

void PrefixMirror::follow_prefix(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    auto next_read_time = std::chrono::steady_clock::now() + kRetryInterval;
    try {
      if (synchronize_entries() > kBurstSize) {
        next_read_time = std::chrono::steady_clock::now() + kBurstPollInterval;
      } else {
        watch_entries(stop_token);
      }
    } catch (const UnavailableError& error) {
      spdlog::debug("mirror of {}: {}", prefix_, error.what());
    } catch (const std::exception& error) {
      spdlog::error("mirror of {}: {}", prefix_, error.what());
    }
    sleep_until(next_read_time, stop_token);
  }
}

/// Returns the number of entries that were out of date. Does not rely on what watches have delivered, because
/// etcd 3.4 can drop events.
std::size_t PrefixMirror::synchronize_entries() {
  RangeResult result = etcd_.get_changes(prefix_, synchronized_revision_);
  const auto is_new = [this](const KeyValue& entry) { return !entries_.contains(entry.key); };
  const std::size_t change_count = std::ranges::count_if(result.entries, [&](const KeyValue& entry) {
    return is_new(entry) || entries_.at(entry.key).mod_revision != entry.mod_revision;
  });
  const bool has_deletions =
      entries_.size() + std::ranges::count_if(result.entries, is_new) != result.key_count;
  if (has_deletions) {
    result = etcd_.get_prefix(prefix_, Consistency::kMonotonic);
    entries_.clear();
  }
  for (const KeyValue& entry : result.entries) entries_[entry.key] = entry;
  const bool is_first_read = revision_ == 0;
  revision_ = synchronized_revision_ = result.revision;
  if (is_first_read || has_deletions || change_count > 0) callback_(entries_, revision_);
  return change_count;
}

void PrefixMirror::watch_entries(const std::stop_token& stop_token) {
  std::size_t message_count = 0;
  etcd_.watch_prefix(prefix_, revision_ + 1, stop_token, [&](const std::vector<WatchEvent>& events) {
    if (events.front().entry.mod_revision <= revision_) return false;
    for (const WatchEvent& event : events) {
      if (event.is_deletion) {
        entries_.erase(event.entry.key);
      } else {
        entries_[event.entry.key] = event.entry;
      }
    }
    revision_ = events.back().entry.mod_revision;
    callback_(entries_, revision_);
    return ++message_count < kBurstSize;
  });
}

}  // namespace dfamin
