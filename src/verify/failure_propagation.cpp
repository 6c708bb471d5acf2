#include "verify/failure_propagation.h"

#include <xxhash.h>

#include <algorithm>
#include <string>

#include "base/format_version.h"
#include "base/hash.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

constexpr std::size_t kBalanceCounter = 2;

class PeerFailure : public std::exception {};

std::uint32_t hash_message(ByteSpan message, Rank source, Rank destination) {
  if (message.empty()) return 0;
  return get_low_bits(
      XXH3_64bits_withSeed(message.data(), message.size(), mix_bits(source * kMaxRankCount + destination)));
}

/// Returns the term of an announcement with `hash` for one `destination`. The sum of equal terms for all
/// would lose the high bits of the hash.
std::uint32_t hash_delivery(std::uint32_t hash, Rank destination) {
  return hash == 0 ? 0 : get_low_bits(mix_bits(std::uint64_t{destination} << 32 | hash));
}

/// Starts every operation with an exchange whose route is always the same. A rank that has
/// failed can therefore join the next operation without knowing which it is, and set the failure counter.
/// Each exchange also confirms that the messages and announcements of the previous one arrived unchanged.
class CheckedCommunicator : public Communicator {
 public:
  explicit CheckedCommunicator(Communicator& inner) : inner_(inner) {}

  Rank get_rank() const override { return inner_.get_rank(); }
  Rank get_rank_count() const override { return inner_.get_rank_count(); }
  bool has_shared_memory() const override { return inner_.has_shared_memory(); }

  Delivery<std::byte> exchange_bytes(std::vector<Bytes> messages, std::uint32_t word_count,
                                     const ExchangeOptions& options) override {
    Summary summary = options.summary;
    summary[kBalanceCounter] = std::exchange(balance_, 0);
    for (Rank rank = 0; rank < messages.size(); ++rank)
      balance_ += hash_message(messages[rank], get_rank(), rank);
    const std::uint32_t announcement_hash = hash_message(options.announcement, get_rank(), kNoRank);
    for (Rank rank = 0; rank < get_rank_count(); ++rank) balance_ += hash_delivery(announcement_hash, rank);
    Delivery<std::byte> delivery = inner_.exchange_bytes(
        std::move(messages), word_count, {.summary = summary, .announcement = options.announcement});
    if (std::ranges::any_of(delivery.summaries, [](const Summary& summary) { return summary.back() != 0; })) {
      throw PeerFailure();
    }
    if (get_low_bits(sum_summaries(delivery.summaries, kBalanceCounter)) != 0)
      fail_check("an exchange delivered other messages than the ranks sent");
    for (Rank rank = 0; rank < delivery.messages.size(); ++rank)
      balance_ -= hash_message(delivery.messages[rank], rank, get_rank());
    for (Rank rank = 0; rank < delivery.announcements.size(); ++rank)
      balance_ -= hash_delivery(hash_message(delivery.announcements[rank], rank, kNoRank), get_rank());
    return delivery;
  }

  std::vector<Bytes> gather_bytes(Bytes message) override {
    exchange_summaries(*this, {});
    return inner_.gather_bytes(std::move(message));
  }

  Bytes broadcast_bytes(Bytes message) override {
    exchange_summaries(*this, {});
    return inner_.broadcast_bytes(std::move(message));
  }

  void visit_shared_memory(ByteSpan memory, SharedMemoryVisitor visit) override {
    exchange_summaries(*this, {});
    inner_.visit_shared_memory(memory, visit);
  }
  HandlerTable& get_handlers() override { return inner_.get_handlers(); }
  std::optional<std::vector<Bytes>> call_ranks(ServiceId service, std::vector<Bytes> requests) override {
    return inner_.call_ranks(service, std::move(requests));
  }
  CallAnnouncement announce_calls() override { return inner_.announce_calls(); }

 private:
  Communicator& inner_;
  std::uint32_t balance_ = 0;  ///< The hashes of the last exchange's sent messages, less the received ones.
};

std::string announce_failure(Communicator& communicator, const std::exception& error) {
  Summary summary{};
  summary.back() = 1;
  exchange_summaries(communicator, summary);
  return error.what();
}

}  // namespace

void run_with_failure_propagation(const Shard& shard, const std::function<void(const Shard&)>& run_checks) {
  std::string message;
  try {
    CheckedCommunicator communicator(shard.communicator);
    run_checks(Shard(shard, communicator, shard.store, shard.placement));
    exchange_summaries(communicator, {});
    return;
  } catch (const VerificationError& error) {
    message = announce_failure(shard.communicator, error);
  } catch (const CorruptDataError& error) {
    message = announce_failure(shard.communicator, error);
  } catch (const UnsupportedVersionError& error) {
    // This program wrote or read every segment of the attempt, so the version itself is wrong.
    message = announce_failure(shard.communicator, error);
  } catch (const PeerFailure&) {
    // The rank that failed supplies the message.
  }
  Bytes first_message;
  for (Bytes& candidate : shard.communicator.gather_bytes(Bytes(view_as_bytes(message)))) {
    if (first_message.empty()) first_message = std::move(candidate);
  }
  first_message = shard.communicator.broadcast_bytes(std::move(first_message));
  throw VerificationError(std::string(view_as_text(first_message)));
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
