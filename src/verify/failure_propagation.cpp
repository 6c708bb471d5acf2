#include "verify/failure_propagation.h"

#include <algorithm>
#include <string>

#include "base/record_codec.h"

namespace dfamin::verify {
namespace {

class PeerFailure : public std::exception {};

/// Starts every operation with an exchange whose `word_count` and route are always the same. A rank that has
/// failed can therefore join the next operation without knowing which it is, and set the failure counter.
class CheckedCommunicator : public Communicator {
 public:
  CheckedCommunicator(Communicator& inner, bool compress) : inner_(inner), compress_(compress) {}

  Rank get_rank() const override { return inner_.get_rank(); }
  Rank get_rank_count() const override { return inner_.get_rank_count(); }
  bool has_shared_memory() const override { return inner_.has_shared_memory(); }
  DatagramPort& get_datagram_port() override { return inner_.get_datagram_port(); }

  Delivery<std::byte> exchange_bytes(std::vector<Bytes> messages, std::uint32_t word_count,
                                     const ExchangeOptions& options) override {
    const bool is_encoded = compress_ && word_count != 0;
    if (is_encoded) {
      transform_messages(messages, [&](ByteSpan records) { return encode_records(records, word_count); });
    }
    Delivery<std::byte> delivery =
        inner_.exchange_bytes(std::move(messages), 0, {.summary = options.summary});
    if (std::ranges::any_of(delivery.summaries, [](const Summary& summary) { return summary.back() != 0; })) {
      throw PeerFailure();
    }
    if (is_encoded)
      transform_messages(delivery.messages, [](ByteSpan bytes) { return decode_records(bytes); });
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

 private:
  void transform_messages(std::vector<Bytes>& messages,
                          const std::function<Bytes(ByteSpan)>& transform) const {
    for (Rank peer = 0; peer < messages.size(); ++peer) {
      if (peer != get_rank() && !messages[peer].empty()) messages[peer] = transform(messages[peer]);
    }
  }

  Communicator& inner_;
  bool compress_;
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
    CheckedCommunicator communicator(shard.communicator, !shard.profile.shares_memory);
    run_checks(Shard(communicator, shard.store, shard.placement, shard.profile));
    exchange_summaries(communicator, {});
    return;
  } catch (const VerificationError& error) {
    message = announce_failure(shard.communicator, error);
  } catch (const CorruptDataError& error) {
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

}  // namespace dfamin::verify
