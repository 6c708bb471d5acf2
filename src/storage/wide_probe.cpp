#include "storage/wide_probe.h"

#include "net/rpc.h"
#include "storage/parallel_calls.h"
#include "storage/protocol.h"
#include "storage/wide_code.h"

namespace dfamin::storage {
namespace {

std::map<NodeId, Bytes> make_requests(const std::vector<NodeId>& nodes,
                                      std::span<const FragmentId> segments) {
  std::map<NodeId, Bytes> requests;
  for (const NodeId node : nodes) requests.emplace(node, Bytes(std::as_bytes(segments)));
  return requests;
}

Bytes decode_payloads(const FragmentId& fragment, const std::map<std::uint16_t, Bytes>& payloads) {
  const std::uint64_t fragment_size = get_fragment_size(fragment);
  Bytes content(payloads.size() * fragment_size);
  std::vector<SourceFragment> sources;
  std::vector<TargetFragment> targets;
  for (const auto& [index, payload] : payloads) {
    targets.push_back(
        {static_cast<std::uint32_t>(sources.size()), content.data() + sources.size() * fragment_size});
    sources.push_back({index, payload.data()});
  }
  compute_wide_fragments(sources, targets, fragment_size);
  content.resize(fragment.segment.size);
  return content;
}

}  // namespace

std::optional<std::size_t> WideCopyState::count_missing_fragments() const {
  std::optional<std::size_t> least_count;
  for (const auto& [data_count, holders] : holders_by_data_count) {
    const std::size_t count = data_count - std::min<std::size_t>(data_count, holders.size());
    least_count = std::min(least_count.value_or(count), count);
  }
  return least_count;
}

WideProbe probe_wide_copies(Transport& transport, const Session& session, const std::vector<NodeId>& nodes,
                            std::span<const FragmentId> segments, std::chrono::milliseconds timeout,
                            bool stops_when_readable) {
  WideProbe probe{std::vector<WideCopyState>(segments.size())};
  const auto add_reply = [&](NodeId node, const Bytes& bytes) {
    const auto reply = decode_message<WideProbeReply>(bytes);
    probe.spare_bytes[node] = reply.spare_bytes;
    for (const auto& [index, data_count, answer] : reply.entries) {
      WideCopyState& copy = probe.copies.at(index);
      if (answer.presence >= Presence::kUnverified) {
        copy.holders_by_data_count[data_count].push_back({node, answer.presence == Presence::kStored});
      } else if (answer.presence != Presence::kAbsent) {
        ++copy.unreadable_count;
      } else if (answer.has_restarted) {
        copy.restarted_nodes.push_back(node);
      }
    }
    return stops_when_readable && std::ranges::all_of(probe.copies, [](const WideCopyState& copy) {
             return copy.count_missing_fragments() == 0;
           });
  };
  call_in_parallel(transport, session, kProbeWideCopies, make_requests(nodes, segments), timeout, add_reply);
  return probe;
}

std::optional<Bytes> read_wide_copy(Transport& transport, Session& session, const std::vector<NodeId>& nodes,
                                    const FragmentId& segment, std::chrono::milliseconds timeout) {
  std::map<unsigned, std::map<std::uint16_t, Bytes>> payloads_by_data_count;
  std::optional<Bytes> content;
  const auto add_reply = [&](NodeId, const Bytes& reply) {
    session.bytes_received += reply.size();
    for (ByteReader reader(reply); !content && !reader.get_remaining().empty();) {
      const auto fragment = reader.read_value<FragmentId>();
      auto& payloads = payloads_by_data_count[fragment.get_wide_data_count()];
      payloads.emplace(fragment.index, Bytes(reader.read_bytes(get_fragment_size(fragment))));
      if (payloads.size() == fragment.get_wide_data_count()) content = decode_payloads(fragment, payloads);
    }
    return content.has_value();
  };
  call_in_parallel(transport, session, kReadWideCopies, make_requests(nodes, {&segment, 1}), timeout,
                   add_reply);
  return content;
}

}  // namespace dfamin::storage
