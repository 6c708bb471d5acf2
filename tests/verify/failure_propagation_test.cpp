#include "verify/failure_propagation.h"

#include <gmock/gmock.h>

#include "base/memory_store.h"
#include "collective/local_communicator.h"

namespace dfamin::verify {
namespace {

class CorruptingCommunicator final : public LocalCommunicator {
 public:
  using LocalCommunicator::LocalCommunicator;

  Delivery<std::byte> exchange_bytes(std::vector<Bytes> messages, std::uint32_t word_count,
                                     const ExchangeOptions& options) override {
    if (!messages[0].empty()) messages[0].back() ^= std::byte{1};
    Delivery<std::byte> delivery =
        LocalCommunicator::exchange_bytes(std::move(messages), word_count, options);
    if (!delivery.announcements[0].empty()) delivery.announcements[0].back() ^= std::byte{1};
    return delivery;
  }
};

void expect_rejection(const std::function<void(const Shard&)>& send_record) {
  LocalRanks ranks(/*first_rank=*/0, /*local_rank_count=*/1, /*rank_count=*/1);
  CorruptingCommunicator communicator(ranks, /*local_index=*/0);
  MemoryStore store;
  const Placement placement({1, 1, 0}, 1);
  EXPECT_THAT([&] { run_with_failure_propagation(Shard(communicator, store, placement), send_record); },
              testing::ThrowsMessage<VerificationError>(testing::HasSubstr("delivered other messages")));
}

TEST(FailurePropagationTest, RejectsChangedMessage) {
  expect_rejection([](const Shard& shard) {
    Outbox<StateId> outbox{{7}};
    exchange_records(shard.communicator, outbox);
  });
}

TEST(FailurePropagationTest, RejectsChangedAnnouncement) {
  expect_rejection(
      [](const Shard& shard) { announce_records<StateId>(shard.communicator, std::array{StateId{7}}); });
}

}  // namespace
}  // namespace dfamin::verify
