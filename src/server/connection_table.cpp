#include "server/connection_table.h"

#include <sys/socket.h>

#include <algorithm>
#include <tuple>
#include <utility>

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
  if (sessions_.size() < max_session_count_) return sessions_.emplace(descriptor, now).second;
  std::tuple victim(ConnectionState::kBusy, Clock::time_point::min(), 0);
  for (const auto& [other_descriptor, start_time] : sessions_) {
    const auto entry = entries_.find(other_descriptor);
    if (entry == entries_.end() || !start_time) continue;
    if (entry->second.state == ConnectionState::kUnauthenticated && now < *start_time + kMinSessionDuration)
      continue;
    victim = std::min(victim, {entry->second.state, entry->second.deadline, other_descriptor});
  }
  if (const auto [state, deadline, victim_descriptor] = victim; state != ConnectionState::kBusy) {
    shutdown(victim_descriptor, SHUT_RDWR);
    sessions_[victim_descriptor].reset();
  }
  return false;
}

void ConnectionTable::remove_connection(int descriptor) {
  const std::scoped_lock lock(mutex_);
  sessions_.erase(descriptor);
  if (const auto node = entries_.extract(descriptor)) release_memory(node.mapped());
}

void ConnectionTable::set_state(int descriptor, ConnectionState state, Clock::time_point deadline) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(descriptor);
  if (found == entries_.end()) return;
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
