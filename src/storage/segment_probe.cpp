#include "storage/segment_probe.h"

#include <fmt/core.h>

#include <bitset>

#include "base/periodic_task.h"
#include "base/serialization.h"
#include "base/trailing_bytes.h"
#include "storage/loss_model.h"
#include "storage/wide_probe.h"

namespace dfamin::storage {
namespace {

constexpr std::size_t kMaxBatchSize = 2048;
constexpr std::chrono::seconds kCallTimeout{3};
/// Then a probe of ProbeScope::kReadability also asks the other holders.
constexpr std::chrono::milliseconds kHedgeDelay{500};
constexpr int kLastingTimeoutCount = 3;

/// One fragment on one of its present or former holders.
struct Replica {
  NodeId node = 0;
  std::uint8_t fragment_index = 0;
  bool is_assigned = false;                ///< `node` is the present holder.
  bool is_released = false;                ///< See Stripe::released_slots.
  std::optional<FragmentPresence> answer;  ///< Empty if the node was not asked, or has not replied.

  bool has_presence(Presence minimum) const { return answer && answer->presence >= minimum; }
  bool is_present() const { return has_presence(Presence::kUnverified); }
  bool may_be_unmounted() const {
    return answer && answer->presence == Presence::kAbsent && answer->has_restarted;
  }
};

struct SegmentState {
  SegmentRef segment;
  std::vector<Replica> replicas;  ///< Those of one fragment are adjacent, and begin with the assigned one.

  /// Whether the replicas for which `predicate` holds determine the segment.
  bool is_enough(const auto& predicate) const {
    std::bitset<kMaxSlotCount> fragments;
    for (const Replica& replica : replicas) {
      if (std::invoke(predicate, replica)) fragments.set(replica.fragment_index);
    }
    return fragments.count() >= get_locator(segment).data_count;
  }
};

class SegmentProbe {
 public:
  SegmentProbe(StorageNode& node, Session& session, std::uint64_t job_id, ProbeScope scope)
      : node_(node), session_(session), job_id_(job_id), scope_(scope) {}

  /// Passes the states of each batch of `segments` to `consume`.
  void probe_stripes(std::span<const SegmentRef> segments, const auto& consume) {
    for (std::size_t begin = 0; begin < segments.size(); begin += kMaxBatchSize) {
      session_.throw_if_aborted();
      std::vector<SegmentState> states;
      for (const SegmentRef& segment :
           segments.subspan(begin, std::min(kMaxBatchSize, segments.size() - begin)))
        states.push_back(locate_replicas(segment));
      for (const bool ask_all_holders : {false, true}) ask_holders(states, ask_all_holders);
      consume(states);
    }
  }

  void assess_batch(const std::vector<SegmentState>& states, SegmentSurvey& survey) {
    std::vector<FragmentId> copied_segments;
    std::vector<const SegmentState*> copied_states;
    for (const SegmentState& state : states) {
      if (state.is_enough(&Replica::is_present)) {
        if (scope_ == ProbeScope::kRedundancy) assess_readable_segment(state, survey);
      } else if (may_have_wide_copy(state.segment) && may_have_wide_copies(*view_->placement)) {
        copied_segments.push_back({job_id_, state.segment});
        copied_states.push_back(&state);
      } else {
        assess_unreadable_segment(state, survey);
      }
    }
    for (std::size_t begin = 0; begin < copied_segments.size(); begin += kMaxWideBatchCount) {
      const std::size_t count = std::min(kMaxWideBatchCount, copied_segments.size() - begin);
      const WideProbe probe = probe_wide_copies(
          node_.transport, session_, {view_->healthy_nodes.begin(), view_->healthy_nodes.end()},
          std::span(copied_segments).subspan(begin, count), kCallTimeout, /*stops_when_readable=*/true);
      for (std::size_t index = 0; index < count; ++index)
        assess_wide_copy(*copied_states[begin + index], probe.copies[index], probe.spare_bytes, survey);
    }
  }

 private:
  struct Call {
    std::vector<Replica*> replicas;
    ByteWriter request;
    std::future<Bytes> reply;
  };

  bool is_healthy(NodeId node) const { return view_->healthy_nodes.contains(node); }
  bool is_removed(NodeId node) const { return std::ranges::count(view_->removed_nodes, node) > 0; }

  SegmentState locate_replicas(const SegmentRef& segment) const {
    if (get_locator(segment).placement_version > placement_.get_version()) {
      node_.tracker.request_reload();
      throw UnavailableError("the placement log is older than a segment");
    }
    SegmentState state{segment};
    for (const auto& [index, holders, absent_holders, is_released] : locate_sources(placement_, segment)) {
      for (auto holder = holders.rbegin(); holder != holders.rend(); ++holder)
        state.replicas.push_back(
            {*holder, static_cast<std::uint8_t>(index), holder == holders.rbegin(), is_released});
    }
    return state;
  }

  /// The first calls leave out the removed nodes, whose disks may hang.
  std::map<NodeId, Call> plan_calls(std::vector<SegmentState>& states, bool ask_all_holders) const {
    std::map<NodeId, Call> calls;
    for (SegmentState& state : states) {
      if (state.is_enough(&Replica::is_present)) continue;
      std::size_t remaining_count = ask_all_holders || scope_ == ProbeScope::kRedundancy
                                        ? state.replicas.size()
                                        : get_locator(state.segment).data_count;
      for (Replica& replica : state.replicas) {
        if (!is_healthy(replica.node) || (!ask_all_holders && is_removed(replica.node))) continue;
        calls[replica.node].replicas.push_back(&replica);
        calls[replica.node].request.write_value(FragmentId{job_id_, state.segment, replica.fragment_index});
        if (--remaining_count == 0) break;
      }
    }
    return calls;
  }

  void ask_holders(std::vector<SegmentState>& states, bool ask_all_holders) {
    std::map<NodeId, Call> calls = plan_calls(states, ask_all_holders);
    Clock::time_point end_time = Clock::now();
    for (auto& [holder, call] : calls) {
      end_time += std::chrono::microseconds(call.replicas.size() * sizeof(FragmentId) * std::micro::den /
                                            node_.options.busy_repair_bytes_per_second);
      call.reply = node_.transport.call_method(holder, Lane::kBulk, kProbeFragments,
                                               call.request.take_bytes(), kCallTimeout);
    }
    const Clock::time_point hedge_time = Clock::now() + kHedgeDelay;
    const auto is_readable = [](const SegmentState& state) { return state.is_enough(&Replica::is_present); };
    while (!calls.empty()) {
      session_.throw_if_aborted();
      calls.begin()->second.reply.wait_for(kPollInterval);
      for (auto call = calls.begin(); call != calls.end();)
        call = receive_reply(call->second) ? calls.erase(call) : std::next(call);
      if (scope_ == ProbeScope::kReadability &&
          (ask_all_holders ? std::ranges::all_of(states, is_readable) : Clock::now() >= hedge_time))
        break;
    }
    sleep_until(end_time, session_.abort_source.get_token());
  }

  /// Returns false if the call is still pending.
  static bool receive_reply(Call& call) {
    if (call.reply.wait_for(Clock::duration()) != std::future_status::ready) return false;
    try {
      const Bytes reply = call.reply.get();
      ByteReader reader(reply);
      for (Replica* replica : call.replicas) replica->answer = reader.read_value<FragmentPresence>();
      reject_trailing_bytes(reader, "reply to a probe");
    } catch (const UnavailableError& error) {
      spdlog::debug("probe of fragments failed: {}", error.what());
    }
    return true;
  }

  /// Adds the better of the verdicts on the stripe and on the `copy` of a segment whose stripe is unreadable.
  void assess_wide_copy(const SegmentState& state, const WideCopyState& copy,
                        const std::map<NodeId, std::uint64_t>& replies, SegmentSurvey& survey) const {
    SegmentSurvey stripe;
    assess_unreadable_segment(state, stripe);
    const std::optional<std::size_t> missing_count = copy.count_missing_fragments();
    if (missing_count == 0) {
      stripe = {.depends_on_wide_copy = true, .is_redundant = false, .is_relocated = false};
      for (const Replica& replica : state.replicas) {
        if (replica.is_assigned && !replica.is_present()) stripe.awaited_nodes.insert(replica.node);
      }
    } else if (missing_count) {
      std::set<NodeId> absent_nodes(view_->removed_nodes.begin(), view_->removed_nodes.end());
      absent_nodes.insert(placement_.get_roster().retired_nodes.begin(),
                          placement_.get_roster().retired_nodes.end());
      for (const auto& member : placement_.get_roster().list_members()) absent_nodes.insert(member.first);
      std::erase_if(absent_nodes, [&](NodeId node) {
        return replies.contains(node) || view_->drained_nodes.contains(node);
      });
      const std::size_t possible_count = absent_nodes.size() + copy.unreadable_count;
      if (std::cmp_greater_equal(
              std::ranges::count_if(absent_nodes, [&](NodeId node) { return is_healthy(node); }),
              *missing_count)) {
        stripe = {.has_undetermined_segment = true, .is_redundant = false, .awaited_nodes = absent_nodes};
      } else if (stripe.has_lost_segment && possible_count >= *missing_count) {
        stripe = {.has_unreachable_segment = true, .is_redundant = false, .awaited_nodes = absent_nodes};
      } else if (stripe.has_lost_segment && possible_count + copy.restarted_nodes.size() >= *missing_count) {
        stripe.has_segment_lost_elsewhere = false;
        stripe.restarted_nodes.insert(copy.restarted_nodes.begin(), copy.restarted_nodes.end());
      }
    }
    survey += stripe;
  }

  void assess_unreadable_segment(const SegmentState& state, SegmentSurvey& survey) const {
    const auto may_exist = [&](const Replica& replica) {
      return replica.answer ? replica.has_presence(Presence::kInNewerPack)
                            : !view_->drained_nodes.contains(replica.node);
    };
    survey.is_redundant = false;
    if (!state.is_enough(may_exist)) {
      survey.has_lost_segment = true;
      survey.has_segment_lost_elsewhere |= !state.is_enough(
          [&](const Replica& replica) { return may_exist(replica) || replica.may_be_unmounted(); });
      for (const Replica& replica : state.replicas) {
        if (replica.may_be_unmounted()) survey.restarted_nodes.insert(replica.node);
      }
      return;
    }
    const bool depends_on_silent_node = state.is_enough([&](const Replica& replica) {
      return replica.is_present() || (!replica.answer && is_healthy(replica.node));
    });
    (depends_on_silent_node ? survey.has_undetermined_segment : survey.has_unreachable_segment) = true;
    survey.has_lasting_pack_problem |= !state.is_enough([&](const Replica& replica) {
      const std::chrono::seconds duration(replica.answer.value_or(FragmentPresence()).unreadable_seconds);
      return may_exist(replica) && duration < kLastingTimeoutCount * node_.options.operation_timeout;
    });
    const bool depends_on_packs = !state.is_enough(
        [&](const Replica& replica) { return replica.answer ? replica.is_present() : may_exist(replica); });
    for (const Replica& replica : state.replicas) {
      if (replica.is_present() || !may_exist(replica)) continue;
      survey.awaited_nodes.insert(replica.node);
      if (!replica.answer || !depends_on_packs) continue;
      survey.pack_problem =
          replica.answer->presence == Presence::kInNewerPack
              ? fmt::format("stored by a newer release: {}; run that release",
                            describe_newer_version(replica.answer->newer_version))
              : fmt::format(
                    "in packs that node {} cannot read; see its log, and repair or delete those files",
                    replica.node);
    }
  }

  void assess_readable_segment(const SegmentState& state, SegmentSurvey& survey) const {
    std::bitset<kMaxSlotCount> is_stored;
    std::vector<NodeId> holders;
    std::vector<NodeId> lacking_nodes;
    for (const Replica& replica : state.replicas) {
      if (replica.is_released) continue;
      if (!replica.has_presence(Presence::kStored) || !placement_.get_topology().contains(replica.node)) {
        if (replica.is_assigned) lacking_nodes.push_back(replica.node);
      } else if (!is_stored[replica.fragment_index]) {
        is_stored.set(replica.fragment_index);
        holders.push_back(replica.node);
      }
    }
    const Locator locator = get_locator(state.segment);
    const bool is_redundant = loss_model_.survives_each_loss(holders, locator.data_count);
    const bool is_rebuilt = std::ranges::all_of(state.replicas, [&](const Replica& replica) {
      return is_stored[replica.fragment_index] || replica.is_released || !is_removed(replica.node);
    });
    // A segment of the current placement was written without the removed nodes.
    const bool is_relocated = locator.placement_version == placement_.get_version() ||
                              lacking_nodes.empty() || (is_redundant && is_rebuilt);
    survey.is_redundant &= is_redundant && view_->is_settled;
    survey.is_relocated &= is_relocated && view_->is_settled;
    if (!is_redundant || !is_relocated)
      survey.awaited_nodes.insert(lacking_nodes.begin(), lacking_nodes.end());
  }

  StorageNode& node_;
  Session& session_;
  const std::uint64_t job_id_;
  const ProbeScope scope_;
  const std::shared_ptr<const PlacementView> view_ = node_.tracker.get_view();
  const PlacementLog& placement_ = view_->placement->get_job_log(job_id_);
  const LossModel loss_model_{placement_.get_topology(), placement_.get_roster().suspended_nodes,
                              placement_.get_layout(placement_.get_version())};
};

}  // namespace

SegmentSurvey probe_segments(StorageNode& node, Session& session, std::uint64_t job_id,
                             std::span<const SegmentRef> segments, ProbeScope scope) {
  SegmentProbe probe(node, session, job_id, scope);
  SegmentSurvey survey;
  probe.probe_stripes(segments, [&](const auto& states) { probe.assess_batch(states, survey); });
  return survey;
}

std::vector<FragmentId> list_unreadable_on_stripes(StorageNode& node, Session& session, std::uint64_t job_id,
                                                   std::span<const SegmentRef> segments) {
  std::vector<FragmentId> unreadable;
  SegmentProbe(node, session, job_id, ProbeScope::kReadability)
      .probe_stripes(segments, [&](const auto& states) {
        for (const SegmentState& state : states) {
          if (!state.is_enough(&Replica::is_present)) unreadable.push_back({job_id, state.segment});
        }
      });
  return unreadable;
}

}  // namespace dfamin::storage
