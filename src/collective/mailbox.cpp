#include "collective/mailbox.h"

namespace dfamin {

void Mailbox::push_datagram(SessionNumber session, Bytes datagram) {
  const std::lock_guard lock(mutex_);
  if (entries_.size() == kMaxDatagramCount || total_size_ + datagram.size() > kMaxTotalSize) return;
  total_size_ += datagram.size();
  entries_.emplace_back(session, std::move(datagram));
  is_nonempty_ = true;
}

std::vector<Bytes> Mailbox::take_datagrams(SessionNumber session) {
  std::vector<Bytes> datagrams;
  const std::lock_guard lock(mutex_);
  for (auto& [entry_session, datagram] : entries_) {
    if (entry_session == session) datagrams.push_back(std::move(datagram));
  }
  entries_.clear();
  total_size_ = 0;
  is_nonempty_ = false;
  return datagrams;
}

}  // namespace dfamin
