#include "storage/segment_probe.h"

#include <fmt/core.h>

#include <bitset>

#include "base/periodic_task.h"
#include "base/serialization.h"

namespace dfamin::storage {
namespace {

constexpr std::size_t kMaxBatchSize = 2048;
constexpr std::chrono::seconds kCallTimeout{3};

/// One segment, and what is known of its fragments by index.
struct SegmentState {
  SegmentRef segment;
  std::bitset<256> present;
  std::bitset<256> on_silent_node;     ///< A healthy holder has not replied.
  std::bitset<256> on_unhealthy_node;  ///< A holder that has not been removed is unhealthy.

  bool is_enough(const std::bitset<256>& fragments) const {
    return fragments.count() >= get_locator(segment).data_count;
  }
};

class SegmentProbe {
 public:
  SegmentProbe(StorageNode& node, Session& session, std::uint64_t job_id)
      : node_(node), session_(session), job_id_(job_id) {}

  Readability probe_batch(std::span<const SegmentRef> segments) {
    std::vector<SegmentState> states;
    for (const SegmentRef& segment : segments) {
      if (get_locator(segment).placement_version > view_->placement->get_version()) {
        node_.tracker.request_reload();
        throw UnavailableError("the placement log is older than a segment");
      }
      states.push_back({segment});
    }
    for (const bool ask_all_holders : {false, true}) {
      ask_holders(states, ask_all_holders);
      std::erase_if(states, [](const SegmentState& state) { return state.is_enough(state.present); });
    }
    Readability worst = Readability::kReadable;
    for (const SegmentState& state : states) {
      const auto possible = state.present | state.on_silent_node;
      if (state.is_enough(possible))
        throw UnavailableError(fmt::format("holders of a segment of job {} do not reply", job_id_));
      const bool may_return = state.is_enough(possible | state.on_unhealthy_node);
      worst = std::max(worst, may_return ? Readability::kUnreachable : Readability::kLost);
    }
    return worst;
  }

 private:
  struct Call {
    std::vector<std::pair<SegmentState*, std::uint32_t>> fragments;
    ByteWriter request;
    std::future<Bytes> reply;
  };

  /// Unless `ask_all_holders` is set, asks only as many as a read needs.
  std::map<NodeId, Call> plan_calls(std::vector<SegmentState>& states, bool ask_all_holders) const {
    std::map<NodeId, Call> calls;
    for (SegmentState& state : states) {
      std::bitset<256> asked;
      for (const auto& [index, holders] : locate_fragments(*view_->placement, state.segment)) {
        if (!ask_all_holders && state.is_enough(asked)) break;
        for (const NodeId holder : holders) {
          if (view_->healthy_nodes.contains(holder)) {
            asked.set(index);
            calls[holder].fragments.emplace_back(&state, index);
            calls[holder].request.write_value(FragmentRange{{job_id_, state.segment, index}});
          } else if (std::ranges::count(view_->removed_nodes, holder) == 0) {
            state.on_unhealthy_node.set(index);
          }
        }
      }
    }
    return calls;
  }

  void ask_holders(std::vector<SegmentState>& states, bool ask_all_holders) {
    std::map<NodeId, Call> calls = plan_calls(states, ask_all_holders);
    Clock::time_point end_time = Clock::now();
    for (auto& [holder, call] : calls) {
      end_time += std::chrono::microseconds(call.fragments.size() * sizeof(FragmentRange) * std::micro::den /
                                            node_.options.busy_repair_bytes_per_second);
      call.reply = node_.transport.call_method(holder, Lane::kBulk, kReadFragments, call.request.take_bytes(),
                                               kCallTimeout);
    }
    for (auto& [holder, call] : calls) receive_reply(call);
    sleep_until(end_time, session_.abort_source.get_token());
  }

  void receive_reply(Call& call) const try {
    while (call.reply.wait_for(kPollInterval) != std::future_status::ready) session_.throw_if_aborted();
    const Bytes reply = call.reply.get();
    ByteReader reader(reply);
    for (const auto& [state, index] : call.fragments) {
      if (reader.read_value<std::uint8_t>() != 0) state->present.set(index);
    }
  } catch (const UnavailableError&) {
    for (const auto& [state, index] : call.fragments) state->on_silent_node.set(index);
  }

  StorageNode& node_;
  Session& session_;
  const std::uint64_t job_id_;
  const std::shared_ptr<const PlacementView> view_ = node_.tracker.get_view();
};

}  // namespace

Readability probe_segments(StorageNode& node, Session& session, std::uint64_t job_id,
                           std::span<const SegmentRef> segments) {
  SegmentProbe probe(node, session, job_id);
  Readability worst = Readability::kReadable;
  for (std::size_t begin = 0; begin < segments.size(); begin += kMaxBatchSize) {
    session.throw_if_aborted();
    worst = std::max(
        worst, probe.probe_batch(segments.subspan(begin, std::min(kMaxBatchSize, segments.size() - begin))));
  }
  return worst;
}

}  // namespace dfamin::storage
