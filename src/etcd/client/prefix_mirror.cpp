#include "etcd/client/prefix_mirror.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"
#include "base/periodic_task.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr auto kRetryInterval = 100ms;

}  // namespace

PrefixMirror::PrefixMirror(EtcdClient& etcd, std::string prefix, Callback callback)
    : etcd_(etcd),
      prefix_(std::move(prefix)),
      callback_(std::move(callback)),

      thread_([this](const std::stop_token& stop_token) { follow_prefix(stop_token); }) {}

void PrefixMirror::follow_prefix(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const auto next_watch_time = Clock::now() + kRetryInterval;
    try {
      synchronize_entries(stop_token);
      watch_entries(stop_token);
    } catch (const UnavailableError& error) {
      spdlog::debug("mirror of {}: {}", prefix_, error.what());
    } catch (const std::exception& error) {
      spdlog::error("mirror of {}: {}", prefix_, error.what());
    }
    sleep_until(next_watch_time, stop_token);
  }
}

/// Does not rely on what watches have delivered, because etcd 3.4 can drop events. Precedes each watch, whose
/// events no second member confirms, and so moves the client away from a member with a damaged revision.
void PrefixMirror::synchronize_entries(const std::stop_token& stop_token) {
  try {
    etcd_.get_key(prefix_, Consistency::kMonotonic);  // Finds a member that answers, with short timeouts.
  } catch (const UnavailableError&) {
    etcd_.get_key(prefix_);  // Only a linearizable read tells members that lag from lost writes.
  }
  RangeResult result = etcd_.get_changes(prefix_, synchronized_revision_, stop_token);
  const auto is_new = [this](const KeyValue& entry) { return !entries_.contains(entry.key); };
  const bool has_writes = std::ranges::any_of(result.entries, [&](const KeyValue& entry) {
    return is_new(entry) || entries_.at(entry.key).mod_revision != entry.mod_revision;
  });
  const bool has_deletions =
      entries_.size() + std::ranges::count_if(result.entries, is_new) != result.key_count;
  if (has_deletions) {
    result = etcd_.get_changes(prefix_, 0, stop_token);
    entries_.clear();
  }
  for (const KeyValue& entry : result.entries) entries_[entry.key] = entry;
  const bool is_first_read = revision_ == 0;
  revision_ = synchronized_revision_ = result.revision;
  if (is_first_read || has_deletions || has_writes) callback_(entries_, revision_);
}

void PrefixMirror::watch_entries(const std::stop_token& stop_token) {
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
    return true;
  });
}

}  // namespace dfamin
