#include "collective/routed_operation.h"

#include "net/frame.h"
#include "net/wire_fields.h"

namespace dfamin {

RoutedOperation::RoutedOperation(const RoutePlan& plan, std::uint64_t epoch, std::uint64_t sequence,
                                 OperationInput input, std::size_t direct_threshold)
    : plan_(plan),
      node_count_(plan.next_hops.size()),
      header_{.epoch = epoch, .sequence = sequence, .pattern = plan.pattern},
      routed_payloads_(plan.sends.size()),
      source_states_(node_count_) {
  result_.step_cost_kib = input.step_cost_kib;
  result_.payloads.resize(node_count_);
  result_.announcements.resize(node_count_);
  result_.buffers.reserve(plan.sources.size() + 1);
  result_.announcements[plan.self] = result_.buffers.emplace_back(std::move(input.announcement));
  for (std::uint32_t distance = 1; distance < node_count_; ++distance) {
    const MemberIndex destination = (plan.self + distance) % node_count_;
    if (destination < input.payloads.size())
      submit_payload(destination, std::move(input.payloads[destination]), direct_threshold);
  }
}

void RoutedOperation::receive_message(MemberIndex source, Bytes message) {
  ByteReader reader(message);
  const auto header = reader.read_value<MessageHeader>();
  if (header.pattern != plan_.pattern) throw CorruptDataError("the sender is in another kind of operation");
  SourceState& state = source_states_[source];
  if (header.is_direct != 0) {
    if (reader.get_remaining().empty()) throw CorruptDataError("direct message is empty");
    if (!result_.payloads[source].empty()) return;
    result_.buffers.push_back(std::move(message));
    result_.payloads[source] = reader.get_remaining();
    if (state.has_direct_notice) --missing_direct_count_;
    return;
  }

  if (std::find(plan_.sources.begin(), plan_.sources.end(), source) == plan_.sources.end()) {
    throw CorruptDataError("the route plan has no message from the sender");
  }
  if (std::exchange(state.has_routed_message, true)) return;
  result_.buffers.push_back(std::move(message));
  result_.max_routed_size = std::max(result_.max_routed_size, header.max_routed_size);
  result_.step_cost_kib = std::max(result_.step_cost_kib, header.step_cost_kib);
  receive_routed_body(reader.get_remaining());
  while (received_prefix_ < plan_.sources.size() &&
         source_states_[plan_.sources[received_prefix_]].has_routed_message) {
    ++received_prefix_;
  }
}

std::vector<OutgoingMessage> RoutedOperation::take_ready_messages() {
  std::vector<OutgoingMessage> messages;
  while (sent_count_ < plan_.sends.size() &&
         plan_.sends[sent_count_].required_source_count <= received_prefix_) {
    messages.push_back(build_routed_message(sent_count_++));
  }
  for (OutgoingMessage& message : std::exchange(direct_messages_, {})) messages.push_back(std::move(message));
  return messages;
}

std::vector<MemberIndex> RoutedOperation::list_awaited_peers() const {
  const std::size_t required_count = sent_count_ < plan_.sends.size()
                                         ? plan_.sends[sent_count_].required_source_count
                                         : plan_.sources.size();
  std::vector<MemberIndex> peers;
  for (const MemberIndex source : std::span(plan_.sources).first(required_count)) {
    if (!source_states_[source].has_routed_message) peers.push_back(source);
  }
  if (!peers.empty()) return peers;
  for (MemberIndex source = 0; source < node_count_; ++source) {
    if (source_states_[source].has_direct_notice && result_.payloads[source].empty()) peers.push_back(source);
  }
  return peers;
}

std::vector<MemberIndex> RoutedOperation::list_unsent_peers() const {
  std::vector<MemberIndex> peers;
  for (const PlannedSend& send : std::span(plan_.sends).subspan(sent_count_)) peers.push_back(send.peer);
  return peers;
}

Bytes RoutedOperation::encode_header(bool is_direct) const {
  MessageHeader header = header_;
  header.max_routed_size = result_.max_routed_size;
  header.step_cost_kib = result_.step_cost_kib;
  header.is_direct = is_direct;
  return Bytes(std::as_bytes(std::span(&header, 1)));
}

void RoutedOperation::submit_payload(MemberIndex destination, Payload payload, std::size_t direct_threshold) {
  const std::size_t size = sum_buffer_sizes(payload);
  if (size == 0) return;
  const bool is_direct = size >= direct_threshold;
  Bytes& routed_payloads = get_routed_payloads_toward(destination);
  append_varint(routed_payloads, destination);
  append_varint(routed_payloads, plan_.self);
  append_varint(routed_payloads, is_direct ? 0 : size);
  if (is_direct) {
    payload.insert(payload.begin(), encode_header(/*is_direct=*/true));
    direct_messages_.push_back({.peer = destination, .is_direct = true, .buffers = std::move(payload)});
  } else {
    for (const Bytes& buffer : payload) routed_payloads.append(buffer);
    result_.max_routed_size += size;
  }
}

Bytes& RoutedOperation::get_routed_payloads_toward(MemberIndex destination) {
  const std::uint32_t send_index = plan_.next_hops[destination];
  if (send_index == RoutePlan::kNoRoute || send_index < sent_count_) {
    throw CorruptDataError(fmt::format("no route from member {} to member {}", plan_.self, destination));
  }
  return routed_payloads_[send_index];
}

void RoutedOperation::receive_routed_body(ByteSpan body) {
  ByteReader reader(body);
  for (ByteReader announcements(read_sized_bytes(reader)); !announcements.get_remaining().empty();) {
    const MemberIndex announcer = read_index(announcements, node_count_);
    result_.announcements[announcer] = read_sized_bytes(announcements);
  }
  while (!reader.get_remaining().empty()) {
    const ByteSpan routed_payload = reader.get_remaining();
    const MemberIndex destination = read_index(reader, node_count_);
    const MemberIndex source = read_index(reader, node_count_);
    const ByteSpan payload = read_sized_bytes(reader);
    if (destination == plan_.self) {
      receive_routed_payload(source, payload);
    } else {
      get_routed_payloads_toward(destination)
          .append(routed_payload.first(routed_payload.size() - reader.get_remaining().size()));
    }
  }
}

void RoutedOperation::receive_routed_payload(MemberIndex source, ByteSpan payload) {
  SourceState& state = source_states_[source];
  if (source == plan_.self || state.has_direct_notice)
    throw CorruptDataError(fmt::format("unexpected routed payload from member {}", source));
  if (payload.empty()) {
    state.has_direct_notice = true;
    if (result_.payloads[source].empty()) ++missing_direct_count_;
  } else {
    result_.payloads[source] = payload;
  }
}

OutgoingMessage RoutedOperation::build_routed_message(std::size_t send_index) {
  const PlannedSend& send = plan_.sends[send_index];
  Bytes announcements;
  for (std::uint32_t offset = 0; offset < send.announcer_count; ++offset) {
    const MemberIndex announcer = (send.first_announcer + offset) % node_count_;
    if (result_.announcements[announcer].empty()) continue;
    append_varint(announcements, announcer);
    append_sized_bytes(announcements, result_.announcements[announcer]);
  }
  OutgoingMessage message{.peer = send.peer, .buffers = std::vector<Bytes>(3)};
  message.buffers[0] = encode_header(/*is_direct=*/false);
  append_varint(message.buffers[0], announcements.size());
  message.buffers[1] = std::move(announcements);
  message.buffers[2] = std::move(routed_payloads_[send_index]);
  return message;
}

}  // namespace dfamin
