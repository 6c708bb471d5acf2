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
  if (const auto node = entries_.extract(descriptor)) reserved_bytes_ -= node.mapped().reserved_bytes;
}

void ConnectionTable::set_state(int descriptor, ConnectionState state, Clock::time_point deadline) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(descriptor);
  if (found == entries_.end()) return;
  found->second.state = state;
  found->second.deadline = deadline;
  if (state != ConnectionState::kBusy) reserved_bytes_ -= std::exchange(found->second.reserved_bytes, 0);
}

bool ConnectionTable::reserve_memory(int descriptor, std::size_t size) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(descriptor);
  if (found == entries_.end() || size > kTransferMemoryBytes - reserved_bytes_) return false;
  const std::uint64_t share_bytes = get_process_budget().get_limit_bytes() / kTransferMemoryDivisor;
  if (share_bytes != 0 && reserved_bytes_ != 0 && reserved_bytes_ + size > share_bytes) return false;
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

}  // namespace dfamin
