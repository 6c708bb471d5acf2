#include "storage/wide_copy_writer.h"

#include <fmt/core.h>

#include "net/rpc.h"
#include "storage/parallel_calls.h"
#include "storage/segment_probe.h"
#include "storage/wide_probe.h"

namespace dfamin::storage {
namespace {

/// A request ends after this many operation timeouts, and its repetition continues the work.
constexpr int kMaxTimeoutCount = 3;

/// Executes one request.
class CopyTask {
 public:
  CopyTask(StorageNode& node, Session& session, TransferThrottle& throttle, WideCopyRequest request)
      : node_(node), session_(session), throttle_(throttle), request_(std::move(request)) {}

  WideCopyReply copy_segments() {
    const Clock::time_point deadline = Clock::now() + kMaxTimeoutCount * node_.options.operation_timeout;
    probe_segments();
    for (Segment& segment : segments_) {
      if (Clock::now() >= deadline) break;
      try {
        encode_missing_fragments(segment);
      } catch (const UnavailableError& error) {
        segment.obstacle = error.what();
      }
    }
    send_batch();
    prune_copies();
    WideCopyReply reply;
    for (const Segment& segment : segments_) {
      const auto [outcome, obstacle] = assess_segment(segment);
      reply.outcomes.push_back(outcome);
      if (outcome == WideCopyOutcome::kIncomplete) reply.obstacle = obstacle;
    }
    return reply;
  }

 private:
  struct Segment {
    FragmentId id;
    unsigned data_count = 0;  ///< Of the code that is completed.
    /// For each of WideCopyRequest::healthy_members, its fragment of that code.
    std::vector<Presence> presences;
    std::vector<NodeId> other_code_holders;
    /// While the stripe is unreadable, the fragments that it needs.
    unsigned missing_stripe_count = 0;
    std::string obstacle;
  };

  std::size_t get_member_index(NodeId node) const {
    return std::ranges::lower_bound(request_.healthy_members, node) - request_.healthy_members.begin();
  }

  void probe_segments() {
    WideProbe probe = probe_wide_copies(node_.transport, session_, request_.healthy_members,
                                        request_.segments, call_timeout_, /*stops_when_readable=*/false);
    spare_bytes_ = std::move(probe.spare_bytes);
    std::map<std::uint64_t, std::vector<SegmentRef>> segments_by_job;
    for (const FragmentId& id : request_.segments) segments_by_job[id.job_id].push_back(id.segment);
    std::set<FragmentId> unreadable;
    for (const auto& [job_id, references] : segments_by_job) {
      for (const FragmentId& id : list_unreadable_on_stripes(node_, session_, job_id, references))
        unreadable.insert(id);
    }
    for (std::size_t index = 0; index < request_.segments.size(); ++index) {
      Segment& segment = segments_.emplace_back(Segment{request_.segments[index]});
      if (unreadable.contains(segment.id))
        segment.missing_stripe_count = get_locator(segment.id.segment).data_count;
      select_code(segment, probe.copies[index]);
    }
  }

  /// Continues the suitable code that lacks the fewest holders.
  void select_code(Segment& segment, const WideCopyState& copy) const {
    const std::uint64_t size = segment.id.segment.size;
    segment.data_count = choose_wide_data_count(size, request_.members.size());
    std::int64_t max_surplus = INT64_MIN;
    for (const auto& [data_count, holders] : copy.holders_by_data_count) {
      const std::int64_t surplus = std::ssize(holders) - data_count;
      if (surplus <= max_surplus || !is_suitable_wide_code(data_count, size, request_.members.size()))
        continue;
      max_surplus = surplus;
      segment.data_count = data_count;
    }
    segment.presences.resize(request_.healthy_members.size());
    for (const auto& [data_count, holders] : copy.holders_by_data_count) {
      for (const auto& [node, is_verified] : holders) {
        if (data_count == segment.data_count) {
          segment.presences[get_member_index(node)] = is_verified ? Presence::kStored : Presence::kUnverified;
        } else {
          segment.other_code_holders.push_back(node);
        }
      }
    }
  }

  bool has_space(NodeId node, const FragmentId& fragment) const {
    return spare_bytes_.contains(node) && spare_bytes_.at(node) >= get_record_size(fragment);
  }

  /// Returns none unless they make the copy readable.
  std::map<FragmentId, NodeId> list_missing_wide_fragments(const Segment& segment) const {
    std::map<FragmentId, NodeId> fragments;
    if (!needs_wide_copies(request_.members.size())) return fragments;
    std::size_t present_count = 0;
    for (std::size_t index = 0; index < segment.presences.size(); ++index) {
      const NodeId node = request_.healthy_members[index];
      const FragmentId fragment = segment.id.make_wide_id(segment.data_count, node);
      if (segment.presences[index] != Presence::kAbsent) {
        ++present_count;
      } else if (has_space(node, fragment)) {
        fragments.emplace(fragment, node);
      }
    }
    if (present_count + fragments.size() < segment.data_count) fragments.clear();
    return fragments;
  }

  /// Likewise for an unreadable stripe. Its holders cannot rebuild them, and may not even know the segment.
  std::map<FragmentId, NodeId> list_missing_stripe_fragments(const Segment& segment) const {
    std::map<FragmentId, NodeId> fragments;
    if (segment.missing_stripe_count == 0) return fragments;
    const std::shared_ptr<const PlacementView> view = node_.tracker.get_view();
    for (const FragmentHolders& location :
         locate_fragments(view->placement->get_job_log(segment.id.job_id), segment.id.segment)) {
      const FragmentId fragment{segment.id.job_id, segment.id.segment, location.fragment_index};
      if (has_space(location.holders.back(), fragment)) fragments.emplace(fragment, location.holders.back());
    }
    if (fragments.size() < segment.missing_stripe_count) fragments.clear();
    return fragments;
  }

  SharedBytes read_content(const Segment& segment) {
    const SegmentRange range{segment.id.segment, 0, segment.id.segment.size};
    const bool is_stripe_unreadable = segment.missing_stripe_count > 0;
    throttle_.wait_for_transfer(session_, std::max(range.size, kMaxSmallSegmentSize), is_stripe_unreadable);
    if (!is_stripe_unreadable)
      return node_.reader.read_ranges(session_, segment.id.job_id, {&range, 1}).front();
    const std::shared_ptr<const PlacementView> view = node_.tracker.get_view();
    std::optional<Bytes> content =
        read_wide_copy(node_.transport, session_, {view->healthy_nodes.begin(), view->healthy_nodes.end()},
                       segment.id, call_timeout_);
    if (!content) throw UnavailableError("a segment is unreadable");
    return share_bytes(std::move(*content));
  }

  void encode_missing_fragments(Segment& segment) {
    const std::array codes = {list_missing_stripe_fragments(segment), list_missing_wide_fragments(segment)};
    if (codes[0].empty() && codes[1].empty()) return;
    const SharedBytes content = read_content(segment);
    for (const std::map<FragmentId, NodeId>& holders : codes) {
      if (holders.empty()) continue;
      std::vector<FragmentId> fragments;
      fragments.reserve(holders.size());
      for (const auto& entry : holders) fragments.push_back(entry.first);
      const SegmentGroup group = fragments.front().get_group();
      if (group != batch_group_ || batch_bytes_ >= shares_.active_write_bytes) send_batch();
      batch_group_ = group;
      std::vector<Bytes> records = encode_fragments(fragments, content.bytes);
      for (std::size_t index = 0; index < records.size(); ++index) {
        const NodeId node = holders.at(fragments[index]);
        if (!has_space(node, fragments[index])) continue;
        spare_bytes_[node] -= records[index].size();
        batch_bytes_ += records[index].size();
        batch_records_[node].append(std::exchange(records[index], {}));
        batch_segments_[node].push_back(&segment);
      }
    }
  }

  void send_batch() {
    const auto count_reply = [&](NodeId node, const Bytes& refusal) {
      if (!refusal.empty()) return false;
      for (Segment* segment : batch_segments_.at(node)) {
        if (batch_group_.is_wide) {
          segment->presences[get_member_index(node)] = Presence::kStored;
        } else if (segment->missing_stripe_count > 0) {
          --segment->missing_stripe_count;
        }
      }
      batch_segments_.erase(node);
      return false;
    };
    call_in_parallel(node_.transport, session_, kWriteInBackground, std::exchange(batch_records_, {}),
                     call_timeout_, count_reply);
    // Each later batch would wait for them as long.
    for (const auto& entry : std::exchange(batch_segments_, {})) spare_bytes_.erase(entry.first);
    batch_bytes_ = 0;
  }

  bool survives_any_minority(const Segment& segment) const {
    return std::cmp_greater_equal(std::ranges::count(segment.presences, Presence::kStored),
                                  count_required_wide_holders(segment.data_count, request_.members.size()));
  }

  /// A node keeps an earlier code unless it has the new one, so a concurrent task that has selected another
  /// code never leaves it with none.
  void prune_copies() {
    std::map<NodeId, Bytes> requests;
    std::map<NodeId, std::vector<Segment*>> pruned_segments;
    for (Segment& segment : segments_) {
      if (!survives_any_minority(segment)) continue;
      for (const NodeId node : segment.other_code_holders) {
        if (segment.presences[get_member_index(node)] != Presence::kStored) continue;
        const FragmentId kept = segment.id.make_wide_id(segment.data_count, node);
        requests[node].append(std::as_bytes(std::span(&kept, 1)));
        pruned_segments[node].push_back(&segment);
      }
    }
    call_in_parallel(node_.transport, session_, kPruneWideCopies, std::move(requests), call_timeout_,
                     [&](NodeId node, const Bytes&) {
                       pruned_segments.erase(node);
                       return false;
                     });
    for (const auto& [node, segments] : pruned_segments) {
      for (Segment* segment : segments) segment->presences[get_member_index(node)] = Presence::kUnverified;
    }
  }

  std::pair<WideCopyOutcome, std::string> assess_segment(const Segment& segment) const {
    using enum WideCopyOutcome;
    if (!segment.obstacle.empty()) return {kIncomplete, segment.obstacle};
    if (segment.missing_stripe_count > 0) return {kIncomplete, "a stripe has yet to be restored"};
    if (!needs_wide_copies(request_.members.size()) || survives_any_minority(segment)) return {kComplete, {}};
    for (std::size_t index = 0; index < segment.presences.size(); ++index) {
      if (segment.presences[index] == Presence::kStored) continue;
      const NodeId node = request_.healthy_members[index];
      std::string_view cause = "has yet to store or verify its fragment";
      if (!spare_bytes_.contains(node)) {
        cause = "does not store its fragment";
      } else if (!has_space(node, segment.id.make_wide_id(segment.data_count, node))) {
        cause = "has no disk space for it; add some, or delete jobs";
      }
      return {kIncomplete, fmt::format("node {} {}", node, cause)};
    }
    return {kAwaitsNodes, {}};
  }

  StorageNode& node_;
  Session& session_;
  TransferThrottle& throttle_;
  const WideCopyRequest request_;
  const MemoryShares shares_{node_.options.memory_limit_bytes};
  const std::chrono::milliseconds call_timeout_ = node_.options.operation_timeout / 2;
  std::vector<Segment> segments_;
  /// Of each node that has answered all calls so far.
  std::map<NodeId, std::uint64_t> spare_bytes_;
  // The records that have yet to be sent.
  SegmentGroup batch_group_;
  std::uint64_t batch_bytes_ = 0;
  std::map<NodeId, Bytes> batch_records_;
  std::map<NodeId, std::vector<Segment*>> batch_segments_;
};

}  // namespace

WideCopyWriter::WideCopyWriter(StorageNode& node) : node_(node) {
  // The job may have freed the segment since the probe.
  session_.check_unreadable_segment = [](const SegmentRef&) {
    throw UnavailableError("a segment is unreadable");
  };
  serve_method(node_.transport, kWriteWideCopies, pool_, [this](NodeId, ByteSpan request) {
    return encode_message(
        CopyTask(node_, session_, throttle_, decode_message<WideCopyRequest>(request)).copy_segments());
  });
}

WideCopyWriter::~WideCopyWriter() {
  node_.transport.unregister_handler(kWriteWideCopies);
  session_.abort_source.request_stop();
}

}  // namespace dfamin::storage
