#include "server/connection_table.h"

#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "base/memory_budget.h"
#include "server/limits.h"

namespace dfamin {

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

void ConnectionTable::remove_connection(int descriptor) {
  const std::scoped_lock lock(mutex_);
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
