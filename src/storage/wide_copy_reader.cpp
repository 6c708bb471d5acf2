#include "storage/wide_copy_reader.h"

#include "storage/segment_probe.h"
#include "storage/wide_probe.h"

namespace dfamin::storage {
namespace {

/// For this long after a read of a copy, the reads of its job probe the stripes first.
constexpr Clock::duration kContentLifetime = std::chrono::seconds(10);

bool lacks_healthy_holders(const PlacementView& view, std::uint64_t job_id, const SegmentRef& segment) {
  const auto has_healthy_holder = [&](const FragmentHolders& fragment) {
    return std::ranges::any_of(fragment.holders,
                               [&](NodeId node) { return view.healthy_nodes.contains(node); });
  };
  return std::ranges::count_if(locate_sources(view.placement->get_job_log(job_id), segment),
                               has_healthy_holder) < get_locator(segment).data_count;
}

}  // namespace

std::vector<SharedBytes> WideCopyReader::read_ranges(Session& session, std::uint64_t job_id,
                                                     std::span<const SegmentRange> ranges) {
  std::vector<SharedBytes> results(ranges.size());
  if (expects_unreadable_stripe(job_id, ranges)) read_copied_ranges(session, job_id, ranges, results);
  for (;;) {
    std::vector<SegmentRange> remaining;
    for (std::size_t index = 0; index < ranges.size(); ++index) {
      if (!results[index].owner) remaining.push_back(ranges[index]);
    }
    try {
      std::vector<SharedBytes> contents = node_.reader.read_ranges(session, job_id, remaining);
      auto content = contents.begin();
      for (SharedBytes& result : results) {
        if (!result.owner) result = std::move(*content++);
      }
      return results;
    } catch (const LostSegmentError&) {
      throw;
    } catch (const UnavailableError&) {
      if (!read_copied_ranges(session, job_id, ranges, results)) throw;
    }
  }
}

bool WideCopyReader::expects_unreadable_stripe(std::uint64_t job_id, std::span<const SegmentRange> ranges) {
  {
    const std::scoped_lock lock(mutex_);
    if (Clock::now() >= expiry_time_) contents_.clear();
    if (std::ranges::any_of(contents_, [&](const auto& entry) { return entry.first.job_id == job_id; }))
      return true;
  }
  const std::shared_ptr<const PlacementView> view = node_.tracker.get_view();
  // No stripe of a large cluster is unreadable with fewer nodes down.
  if (view->healthy_nodes.size() + kMaxStripeWidth / 4 > view->cluster_size) return false;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const SegmentRef& segment = ranges[index].segment;
    if ((index == 0 || segment != ranges[index - 1].segment) && lacks_healthy_holders(*view, job_id, segment))
      return true;
  }
  return false;
}

bool WideCopyReader::read_copied_ranges(Session& session, std::uint64_t job_id,
                                        std::span<const SegmentRange> ranges,
                                        std::vector<SharedBytes>& results) {
  if (!may_have_wide_copies(*node_.tracker.get_view()->placement)) return false;
  std::map<FragmentId, std::vector<std::size_t>> indexes_by_segment;
  std::vector<SegmentRef> segments;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const SegmentRange& range = ranges[index];
    if (results[index].owner || !may_have_wide_copy(range.segment)) continue;
    validate_range(range.offset, range.size, range.segment.size);
    std::vector<std::size_t>& indexes = indexes_by_segment[{job_id, range.segment}];
    if (indexes.empty()) segments.push_back(range.segment);
    indexes.push_back(index);
  }
  std::vector<FragmentId> unreadable_segments;
  try {
    unreadable_segments = list_unreadable_on_stripes(node_, session, job_id, segments);
  } catch (const UnavailableError&) {
    return false;  // A read from the stripes waits for the newer placement log.
  }
  bool has_read_copy = false;
  for (const FragmentId& segment : unreadable_segments) {
    const std::optional<SharedBytes> content = load_segment(session, segment);
    if (!content) break;
    has_read_copy = true;
    // A view would keep the whole segment in memory.
    for (const std::size_t index : indexes_by_segment.at(segment))
      results[index] = share_bytes(Bytes(content->bytes.subspan(ranges[index].offset, ranges[index].size)));
  }
  return has_read_copy;
}

std::optional<SharedBytes> WideCopyReader::load_segment(Session& session, const FragmentId& segment) {
  std::unique_lock load_lock(load_mutex_, std::defer_lock);
  // ThreadSanitizer of GCC 12 does not intercept pthread_mutex_clocklock, which the steady clock would use.
  // A step of the system clock delays the next check at most until the mutex is free.
  do {
    session.throw_if_aborted();
  } while (!load_lock.try_lock_until(std::chrono::system_clock::now() + kPollInterval));
  std::unique_lock lock(mutex_);
  const auto cached = std::ranges::find(contents_, segment, &Contents::value_type::first);
  if (cached != contents_.end()) {
    contents_.splice(contents_.begin(), contents_, cached);
  } else {
    lock.unlock();
    const std::shared_ptr<const PlacementView> view = node_.tracker.get_view();
    std::optional<Bytes> content =
        read_wide_copy(node_.transport, session, {view->healthy_nodes.begin(), view->healthy_nodes.end()},
                       segment, node_.options.operation_timeout / 2);
    if (!content) return std::nullopt;
    lock.lock();
    contents_.emplace_front(segment, share_bytes(std::move(*content)));
  }
  expiry_time_ = Clock::now() + kContentLifetime;
  const std::uint64_t limit_bytes = MemoryShares(node_.options.memory_limit_bytes).read_window_bytes;
  auto end = contents_.begin();
  for (std::uint64_t kept_bytes = 0; end != contents_.end() && kept_bytes < limit_bytes; ++end)
    kept_bytes += std::max(end->second.bytes.size(), kMaxSmallSegmentSize);
  contents_.erase(end, contents_.end());
  return contents_.front().second;
}

}  // namespace dfamin::storage
