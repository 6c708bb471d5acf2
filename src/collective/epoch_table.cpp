#include "collective/epoch_table.h"

#include <fmt/core.h>

#include "base/clock.h"
#include "base/serialization.h"

namespace dfamin {
namespace {

constexpr std::chrono::minutes kPendingEpochLifetime{10};

}  // namespace

void EpochTable::begin_epoch(EpochId epoch, const std::shared_ptr<Router>& router,
                             const std::shared_ptr<RemoteCalls>& calls) {
  std::unique_lock lock(mutex_);
  if (!used_epochs_.insert(epoch).second) {
    throw AbortedError(fmt::format("epoch {} was already used or discarded on this node", epoch));
  }
  routers_.emplace(epoch, router);
  calls_.emplace(epoch, calls);
  auto pending = pending_epochs_.extract(epoch);
  expire_pending_epochs_locked();
  lock.unlock();
  if (!pending) return;
  for (auto& [source, message] : pending.mapped().messages) dispatch_message(source, std::move(message));
}

void EpochTable::end_epoch(EpochId epoch) {
  const std::lock_guard lock(mutex_);
  routers_.erase(epoch);
  calls_.erase(epoch);
}

void EpochTable::dispatch_message(NodeId source, Bytes message) {
  const auto header = ByteReader(message).read_value<MessageHeader>();
  std::unique_lock lock(mutex_);
  if (const auto running = routers_.find(header.epoch); running != routers_.end()) {
    const std::shared_ptr<Router> router = running->second;
    lock.unlock();
    router->receive_message(source, header.sequence, std::move(message));
  } else if (!used_epochs_.contains(header.epoch)) {
    pending_epochs_[header.epoch].messages.emplace_back(source, std::move(message));
  }
}

Bytes EpochTable::answer_call(ByteSpan message) {
  const auto epoch = ByteReader(message).read_value<EpochId>();
  std::unique_lock lock(mutex_);
  if (!calls_.contains(epoch)) throw UnavailableError(fmt::format("epoch {} is not running", epoch));
  const std::shared_ptr<RemoteCalls> calls = calls_.at(epoch);
  lock.unlock();
  return calls->answer_message(message);
}

void EpochTable::retransmit_messages(NodeId peer) {
  std::unique_lock lock(mutex_);
  const auto routers = routers_;
  lock.unlock();
  for (const auto& [epoch, router] : routers) router->retransmit_messages(peer);
}

void EpochTable::expire_pending_epochs_locked() {
  const auto cutoff_time = Clock::now() - kPendingEpochLifetime;
  for (const auto& [epoch, pending] : pending_epochs_) {
    if (pending.first_arrival_time < cutoff_time) used_epochs_.insert(epoch);
  }
  std::erase_if(pending_epochs_, [&](const auto& entry) { return used_epochs_.contains(entry.first); });
}

}  // namespace dfamin
