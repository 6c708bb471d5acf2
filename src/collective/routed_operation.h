// One collective operation among nodes, as a state machine without I/O.
//
// Each node has a *payload* for any other node, and one *announcement* for all of them. A small payload hops
// along the route plan as a *routed payload*. A large payload goes in a direct message, and an empty routed
// one tells its destination to wait for that. The nodes therefore need no agreement on sizes.
//
// A message is a MessageHeader, then either a direct payload or:
//   varint size, that many bytes of {varint node, varint size, announcement}
//   until the end, {varint destination, varint source, varint size, payload}
#pragma once

#include <cstdint>
#include <vector>

#include "base/buffer.h"
#include "collective/route_plan.h"

namespace dfamin {

struct MessageHeader {
  std::uint64_t epoch = 0;
  std::uint64_t sequence = 0;
  /// The most bytes that the sender, or a node that it has heard of, has routed.
  std::uint32_t max_routed_size = 0;
  Pattern pattern = Pattern::kBruck;
  std::uint8_t is_direct = 0;
  /// Starts at member 0, and reaches every node that hears from it. 0 until then. See estimate_step_cost.
  std::uint16_t step_cost_kib = 0;
};

/// The concatenation of its buffers.
using Payload = std::vector<Bytes>;

struct OperationInput {
  std::vector<Payload> payloads;  ///< Indexed by destination. May be shorter than the node count.
  Bytes announcement;
  std::uint16_t step_cost_kib = 0;
};

/// Empty spans stand for nodes that sent nothing, or that the pattern does not connect to this node.
struct OperationResult {
  std::vector<ByteSpan> payloads;       ///< Indexed by source.
  std::vector<ByteSpan> announcements;  ///< Indexed by source, this node included.
  std::uint32_t max_routed_size = 0;
  std::uint16_t step_cost_kib = 0;
  std::vector<Bytes> buffers;  ///< Own the spans.
};

struct OutgoingMessage {
  MemberIndex peer = 0;
  bool is_direct = false;
  std::vector<Bytes> buffers;
};

class RoutedOperation {
 public:
  /// Sends payloads of `direct_threshold` bytes or more directly. `plan` must outlive the operation, and have
  /// a route for each payload to another node.
  RoutedOperation(const RoutePlan& plan, std::uint64_t epoch, std::uint64_t sequence, OperationInput input,
                  std::size_t direct_threshold);

  /// Accepts the messages of this operation in any order, and ignores duplicates. Throws CorruptDataError.
  void receive_message(MemberIndex source, Bytes message);

  /// Returns the messages that have become ready: routed ones, then direct ones by increasing cyclic
  /// distance.
  std::vector<OutgoingMessage> take_ready_messages();

  bool has_received_all() const {
    return received_prefix_ == plan_.sources.size() && missing_direct_count_ == 0;
  }
  /// Returns the senders of the messages that the next send, or else the completion, waits for.
  std::vector<MemberIndex> list_awaited_peers() const;
  std::vector<MemberIndex> list_unsent_peers() const;

  /// Requires that all messages have been received and taken.
  OperationResult take_result() { return std::move(result_); }

 private:
  struct SourceState {
    bool has_routed_message = false;
    bool has_direct_notice = false;
  };

  Bytes encode_header(bool is_direct) const;
  void submit_payload(MemberIndex destination, Payload payload, std::size_t direct_threshold);
  /// Returns the routed payloads of the unsent message that leads to `destination`.
  Bytes& get_routed_payloads_toward(MemberIndex destination);
  void receive_routed_body(ByteSpan body);
  void receive_routed_payload(MemberIndex source, ByteSpan payload);
  OutgoingMessage build_routed_message(std::size_t send_index);

  const RoutePlan& plan_;
  std::uint32_t node_count_;
  MessageHeader header_;
  OperationResult result_;
  std::vector<Bytes> routed_payloads_;  ///< Indexed like the sends of the plan.
  std::vector<OutgoingMessage> direct_messages_;
  std::vector<SourceState> source_states_;  ///< Indexed by node.
  std::size_t received_prefix_ = 0;         ///< Of the sources of the plan.
  std::size_t sent_count_ = 0;
  std::size_t missing_direct_count_ = 0;
};

}  // namespace dfamin
