#include "server/connection_table.h"

#include <sys/socket.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/memory_budget.h"
#include "server/limits.h"

namespace dfamin {

ConnectionTable::ConnectionTable(std::uint64_t memory_limit_bytes)
    : max_session_count_(get_max_session_count(memory_limit_bytes)) {}

bool ConnectionTable::add_connection(int descriptor) {
  const std::scoped_lock lock(mutex_);
  if (entries_.size() >= kMaxConnectionCount) {
    const auto victim = std::ranges::min_element(
        entries_, {}, [](const auto& item) { return std::pair(item.second.state, item.second.deadline); });
    if (victim->second.state == ConnectionState::kBusy) return false;
    shutdown(victim->first, SHUT_RDWR);
    entries_.erase(victim);
  }
  entries_[descriptor] = {.deadline = Clock::now() + kHandshakeTimeout};
  return true;
}

bool ConnectionTable::try_begin_session(int descriptor, Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  if (!sessions_.contains(descriptor) &&
      std::ranges::find(queue_, descriptor, &QueuedConnection::descriptor) == queue_.end())
    queue_.push_back({descriptor, now});
  assign_free_sessions(now);
  if (sessions_.contains(descriptor)) return true;
  evict_sessions(now);
  return false;
}

void ConnectionTable::assign_free_sessions(Clock::time_point now) {
  while (!queue_.empty() && sessions_.size() < max_session_count_) {
    const bool is_overloaded = now > queue_.front().arrival_time + kMaxFifoWaitDuration;
    const auto next = is_overloaded ? std::prev(queue_.end()) : queue_.begin();
    sessions_[next->descriptor] = {.start_time = now};
    queue_.erase(next);
  }
}

void ConnectionTable::evict_sessions(Clock::time_point now) {
  std::vector<std::pair<Clock::time_point, int>> victims;
  std::vector<std::pair<Clock::time_point, int>> unauthenticated;
  std::size_t ending_count = 0;
  for (const auto& [descriptor, session] : sessions_) {
    const auto entry = entries_.find(descriptor);
    if (entry == entries_.end() || session.is_evicted) {
      ++ending_count;
    } else if (entry->second.state == ConnectionState::kIdle) {
      victims.emplace_back(entry->second.deadline, descriptor);
    } else if (entry->second.state == ConnectionState::kUnauthenticated) {
      unauthenticated.emplace_back(session.start_time, descriptor);
    }
  }
  std::ranges::sort(victims);
  // While handshakes succeed, the queue advances without this, and a slow one is probably that of a client.
  if (now >= last_authentication_time_ + kMinSessionDuration) {
    std::ranges::sort(unauthenticated);
    for (std::size_t index = max_session_count_ / kProtectedSessionDivisor; index < unauthenticated.size();
         ++index) {
      if (now >= unauthenticated[index].first + kMinSessionDuration)
        victims.push_back(unauthenticated[index]);
    }
  }
  for (const auto& [time, descriptor] : victims) {
    if (ending_count++ >= queue_.size()) return;
    shutdown(descriptor, SHUT_RDWR);
    sessions_.at(descriptor).is_evicted = true;
  }
}

void ConnectionTable::remove_connection(int descriptor) {
  const std::scoped_lock lock(mutex_);
  sessions_.erase(descriptor);
  std::erase_if(queue_, [&](const QueuedConnection& queued) { return queued.descriptor == descriptor; });
  if (const auto node = entries_.extract(descriptor)) release_memory(node.mapped());
}

void ConnectionTable::set_state(int descriptor, ConnectionState state, Clock::time_point deadline) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(descriptor);
  if (found == entries_.end()) return;
  if (found->second.state == ConnectionState::kUnauthenticated && state != ConnectionState::kUnauthenticated)
    last_authentication_time_ = Clock::now();
  found->second.state = state;
  found->second.deadline = deadline;
  if (state != ConnectionState::kBusy) release_memory(found->second);
}

bool ConnectionTable::reserve_memory(int descriptor, std::size_t size) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(descriptor);
  if (found == entries_.end() || size > kTransferMemoryBytes - reserved_bytes_) return false;
  if (!get_process_budget().try_begin_transfer(size)) return false;
  found->second.reserved_bytes += size;
  reserved_bytes_ += size;
  return true;
}

void ConnectionTable::close_expired_connections() {
  const std::scoped_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  for (const auto& [descriptor, entry] : entries_) {
    if (entry.deadline < now) shutdown(descriptor, SHUT_RDWR);
  }
}

void ConnectionTable::release_memory(Entry& entry) {
  get_process_budget().finish_transfer(entry.reserved_bytes);
  reserved_bytes_ -= std::exchange(entry.reserved_bytes, 0);
}

}  // namespace dfamin
