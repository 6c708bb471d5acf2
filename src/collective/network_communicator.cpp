// An operation passes through three stages:
// 1. NetworkCommunicator, one per rank, encodes and decodes that rank's messages.
// 2. NodeAggregator, one per node, bundles the messages of all local ranks by destination node.
// 3. Router, one per node, moves the bundles along a route plan, over the transport.
#include "collective/network_communicator.h"

#include <deque>

#include "base/record_codec.h"
#include "collective/epoch_table.h"
#include "collective/node_aggregator.h"
#include "collective/rank_bundle.h"

namespace dfamin {
namespace {

class NetworkCommunicator final : public LocalCommunicator {
 public:
  NetworkCommunicator(NodeAggregator& node, Rank local_index)
      : LocalCommunicator(node.get_local_ranks(), local_index), node_(node) {}

  RankRange get_node_ranks() const override {
    return {node_.get_local_ranks().first_rank, node_.get_local_ranks().get_local_rank_count()};
  }

  Delivery<std::byte> exchange_bytes(std::vector<Bytes> messages, std::uint32_t word_count,
                                     const ExchangeOptions& options) override {
    if (options.is_node_local) {
      operation_ = Operation::kLocalExchange;
      return LocalCommunicator::exchange_bytes(std::move(messages), word_count, options);
    }
    const bool is_encoded = word_count != 0;
    if (is_encoded) encode_remote_messages(messages, word_count);
    operation_ = options.is_sparse ? Operation::kSparseExchange : Operation::kExchange;
    Delivery<std::byte> delivery =
        LocalCommunicator::exchange_bytes(std::move(messages), word_count, options);

    const auto result = node_.take_result(get_local_index());
    extract_remote_messages(*result, is_encoded, delivery.messages);
    for (MemberIndex member = 0; member < node_.get_member_count(); ++member) {
      if (member == node_.get_member_index()) continue;
      decode_summaries(result->announcements[member], node_.select_member_ranks(delivery.summaries, member),
                       node_.select_member_ranks(delivery.announcements, member));
    }
    return delivery;
  }

  std::vector<Bytes> gather_bytes(Bytes message) override {
    operation_ = Operation::kGather;
    std::vector<Bytes> messages = LocalCommunicator::gather_bytes(std::move(message));
    const auto result = node_.take_result(get_local_index());
    if (get_rank() == 0) extract_remote_messages(*result, /*is_encoded=*/false, messages);
    return messages;
  }

  Bytes broadcast_bytes(Bytes message) override {
    operation_ = Operation::kBroadcast;
    if (get_rank() != 0) message.clear();
    Bytes received = LocalCommunicator::broadcast_bytes(std::move(message));
    const auto result = node_.take_result(get_local_index());
    if (node_.get_member_index() != 0) {
      for (const ByteSpan slice : result->announcements) received.append(slice);
    }
    return received;
  }

  std::optional<std::vector<Bytes>> call_ranks(ServiceId service, std::vector<Bytes> requests) override {
    return node_.get_calls()->call_ranks(service, std::move(requests));
  }

  CallAnnouncement announce_calls() override { return node_.get_calls()->announce_calls(); }

 private:
  enum class Operation : std::uint8_t { kExchange, kSparseExchange, kLocalExchange, kGather, kBroadcast };

  void complete_operation(std::span<RankSlot> slots) override {
    if (operation_ == Operation::kLocalExchange) return LocalCommunicator::complete_operation(slots);
    if (operation_ == Operation::kGather) return node_.start_gather(slots);
    if (operation_ == Operation::kBroadcast) return node_.start_broadcast(slots[0].message);
    node_.start_exchange(slots, operation_ == Operation::kSparseExchange);
  }

  void encode_remote_messages(std::vector<Bytes>& messages, std::uint32_t word_count) {
    for (Rank destination = 0; destination < messages.size(); ++destination) {
      if (messages[destination].empty() || node_.get_local_ranks().contains_rank(destination)) continue;
      messages[destination] = encode_records(messages[destination], word_count);
      messages[destination].shrink_to_fit();  // It is retained until a later operation.
    }
  }

  void extract_remote_messages(const OperationResult& result, bool is_encoded, std::vector<Bytes>& messages) {
    for (MemberIndex member = 0; member < node_.get_member_count(); ++member) {
      extract_from_bundle(result.payloads[member], get_local_index(), is_encoded,
                          node_.select_member_ranks(messages, member));
    }
  }

  NodeAggregator& node_;
  Operation operation_ = Operation::kExchange;
};

class RegisteredGroup final : public NetworkGroup {
 public:
  RegisteredGroup(EpochTable& epochs, EpochId epoch, std::shared_ptr<NodeAggregator> node)
      : epochs_(epochs), epoch_(epoch), node_(std::move(node)) {
    for (Rank index = 0; index < node_->get_local_ranks().get_local_rank_count(); ++index)
      communicators_.emplace_back(*node_, index);
    epochs_.begin_epoch(epoch_, node_->get_router(), node_->get_calls());
  }
  ~RegisteredGroup() override { epochs_.end_epoch(epoch_); }

  Rank get_local_rank_count() const override { return communicators_.size(); }
  Communicator& get_communicator(Rank local_index) override { return communicators_.at(local_index); }
  void abort(const std::string& reason) override { node_->abort(reason); }
  GroupProgress get_progress() const override {
    GroupProgress progress = node_->get_router()->get_progress();
    node_->get_calls()->complete_progress(progress);
    return progress;
  }

 private:
  EpochTable& epochs_;
  EpochId epoch_;
  std::shared_ptr<NodeAggregator> node_;
  std::deque<NetworkCommunicator> communicators_;
};

}  // namespace

GroupRegistry::GroupRegistry(Transport& transport)
    : transport_(transport), epochs_(std::make_unique<EpochTable>()) {
  transport_.register_handler(kCollectiveMethod,
                              [this](NodeId source, Bytes message, const Responder& responder) {
                                epochs_->dispatch_message(source, std::move(message));
                                responder.send_reply({});
                              });
  transport_.register_handler(kRankCallMethod,
                              [this](NodeId /*source*/, const Bytes& message, const Responder& responder) {
                                responder.send_reply(epochs_->answer_call(message));
                              });
  transport_.set_disconnect_handler(Lane::kCollective,
                                    [this](NodeId peer) { epochs_->retransmit_messages(peer); });
}

GroupRegistry::~GroupRegistry() {
  transport_.set_disconnect_handler(Lane::kCollective, nullptr);
  transport_.unregister_handler(kCollectiveMethod);
  transport_.unregister_handler(kRankCallMethod);
}

std::unique_ptr<NetworkGroup> GroupRegistry::create_group(EpochId epoch,
                                                          const std::vector<GroupMember>& members,
                                                          const RoutingOptions& options) {
  const auto node = std::make_shared<NodeAggregator>(transport_, epoch, members, options);
  auto group = std::make_unique<RegisteredGroup>(*epochs_, epoch, node);
  node->get_router()->connect_peers();
  return group;
}

}  // namespace dfamin
