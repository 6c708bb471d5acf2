#include "storage/fragment_disk.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/statvfs.h>

#include "base/file.h"

namespace dfamin::storage {

namespace {

namespace fs = std::filesystem;

/// The copies of an upgraded cluster's results could otherwise fill its disks.
constexpr std::uint64_t kGrowthDivisor = 8;

bool keeps_group(const EndedJobs& ended_jobs, std::uint64_t job_id, Retention retention) {
  if (ended_jobs.inherited_ids.contains(job_id))
    return retention == Retention::kInput || retention == Retention::kResult;
  return !ended_jobs.discarded_ids.contains(job_id) &&
         (retention == Retention::kResult || !ended_jobs.complete_ids.contains(job_id));
}

bool has_ended(const EndedJobs& ended_jobs, std::uint64_t job_id) {
  return !keeps_group(ended_jobs, job_id, Retention::kCheckpoint);
}

}  // namespace

FragmentDisk::FragmentDisk(fs::path directory, std::uint64_t reserved_bytes)
    : directory_(std::move(directory)), reserved_bytes_(reserved_bytes) {
  fs::create_directories(directory_.parent_path());
  const std::scoped_lock lock(maintenance_mutex_);
  list_directory();
}

void FragmentDisk::append_records(const SegmentGroup& key, std::span<const Bytes> records) {
  std::uint64_t size = 0;
  for (const Bytes& record : records) size += record.size();
  const std::scoped_lock write_lock(write_mutex_);
  if (!is_live(key)) {
    throw UnavailableError(fmt::format("the segments of job {} have been deleted", key.job_id));
  }
  if (const std::string error = get_directory_error(); !error.empty()) throw UnavailableError(error);
  if (const std::uint64_t free_bytes = get_free_bytes(); free_bytes < size) {
    throw UnavailableError(fmt::format("disk is full: {} bytes are free beyond the reserve of {}, {} needed",
                                       free_bytes, reserved_bytes_, size));
  }
  const std::shared_ptr<PackGroup> group = find_group(key);
  std::set<FragmentId> fragments;
  std::vector<ByteSpan> new_records;
  for (const Bytes& record : records) {
    const FragmentId fragment = parse_record_header(record).value();
    if (fragments.insert(fragment).second && !is_discarded(fragment) &&
        !(group && group->verify_fragment(fragment)))
      new_records.emplace_back(record);
  }
  if (!new_records.empty()) find_or_create_group(key)->append_records(new_records);
}

bool FragmentDisk::read_range(const FragmentRange& range, Bytes& output) {
  const std::shared_ptr<PackGroup> group = find_group(range.fragment.get_group());
  return group && group->read_range(range, output);
}

FragmentPresence FragmentDisk::probe_fragment(const FragmentId& fragment) {
  const std::shared_ptr<PackGroup> group = find_group(fragment.get_group());
  const FragmentPresence result = group ? group->probe_fragment(fragment) : FragmentPresence();
  const bool may_be_unlisted = result.presence == Presence::kAbsent && !get_directory_error().empty();
  return may_be_unlisted ? FragmentPresence{Presence::kInUnreadablePack} : result;
}

bool FragmentDisk::lacks_fragment(const FragmentId& fragment) {
  const std::shared_ptr<PackGroup> group = find_group(fragment.get_group());
  return is_live(fragment.get_group()) && !(group && group->has_fragment(fragment)) &&
         !is_garbage(fragment) && !is_discarded(fragment);
}

std::vector<FragmentId> FragmentDisk::list_fragments(bool is_wide) {
  std::vector<FragmentId> fragments;
  for (const auto& [key, group] : copy_groups()) {
    if (key.is_wide == is_wide && is_live(key))
      std::ranges::copy(group->list_fragments(), std::back_inserter(fragments));
  }
  return fragments;
}

std::vector<FragmentId> FragmentDisk::list_wide_fragments(const FragmentId& segment) {
  const std::shared_ptr<PackGroup> group = find_group(segment.make_wide_id(1, 0).get_group());
  return group ? group->list_segment_fragments(segment.segment) : std::vector<FragmentId>();
}

std::set<std::uint64_t> FragmentDisk::list_jobs() const {
  std::set<std::uint64_t> job_ids;
  const std::scoped_lock lock(groups_mutex_);
  for (const auto& [key, group] : groups_) {
    if (keeps_group(ended_jobs_, key.job_id, key.retention)) job_ids.insert(key.job_id);
  }
  return job_ids;
}

std::optional<FragmentId> FragmentDisk::find_unverified_fragment() {
  for (const auto& [key, group] : copy_groups()) {
    if (const std::optional<FragmentId> fragment = group->find_unverified_fragment()) return fragment;
  }
  return std::nullopt;
}

void FragmentDisk::evict_packs() {
  for (const auto& [key, group] : copy_groups()) group->evict_packs();
}

void FragmentDisk::refresh_index() {
  const std::scoped_lock lock(maintenance_mutex_);
  list_directory();
  for (const auto& [key, group] : copy_groups()) group->refresh_packs();
  delete_dead_groups();
}

std::string FragmentDisk::get_directory_error() const {
  const std::scoped_lock lock(groups_mutex_);
  return directory_error_;
}

void FragmentDisk::delete_ended_jobs(const EndedJobs& ended_jobs) {
  {
    const std::scoped_lock write_lock(write_mutex_);
    const std::scoped_lock groups_lock(groups_mutex_);
    ended_jobs_ = ended_jobs;
    std::erase_if(discarded_segments_, [&](const FragmentId& segment) {
      return !keeps_group(ended_jobs, segment.job_id, segment.get_group().retention);
    });
    std::erase_if(live_segments_,
                  [&](const auto& entry) { return has_ended(ended_jobs, entry.first.job_id); });
  }
  const std::scoped_lock lock(maintenance_mutex_);
  delete_dead_groups();
}

void FragmentDisk::set_live_segments(LiveSegments live_segments) {
  const SegmentGroup key = live_segments.get_group();
  const std::scoped_lock lock(groups_mutex_);
  if (has_ended(ended_jobs_, key.job_id)) return;
  unswept_live_segments_[key] = live_segments_[key] =
      std::make_shared<LiveSegments>(std::move(live_segments));
}

void FragmentDisk::delete_garbage() {
  const std::scoped_lock maintenance_lock(maintenance_mutex_);
  std::unique_lock groups_lock(groups_mutex_);
  const LiveSegmentsByGroup live_segments = std::exchange(unswept_live_segments_, {});
  groups_lock.unlock();
  for (const auto& [key, group] : copy_groups()) {
    const auto live = live_segments.find({key.job_id, key.retention});
    if (live == live_segments.end()) continue;
    std::vector<FragmentId> garbage = group->list_fragments();
    std::erase_if(garbage,
                  [&](const FragmentId& fragment) { return !live->second->is_garbage(fragment.segment); });
    delete_from_group(key, garbage);
  }
}

void FragmentDisk::delete_fragments(std::span<const FragmentId> fragments) {
  std::map<SegmentGroup, std::vector<FragmentId>> fragments_by_group;
  for (const FragmentId& fragment : fragments) fragments_by_group[fragment.get_group()].push_back(fragment);
  const std::scoped_lock lock(maintenance_mutex_);
  for (const auto& [key, group_fragments] : fragments_by_group) delete_from_group(key, group_fragments);
}

void FragmentDisk::discard_segments(std::span<const FragmentId> segments) {
  {
    // Each append is then either in the index, or skips these segments.
    const std::scoped_lock write_lock(write_mutex_);
    const std::scoped_lock groups_lock(groups_mutex_);
    discarded_segments_.insert(segments.begin(), segments.end());
  }
  std::vector<FragmentId> fragments = list_fragments();
  std::erase_if(fragments, [&](const FragmentId& fragment) { return !is_discarded(fragment); });
  delete_fragments(fragments);
}

bool FragmentDisk::keeps_job_reserve(std::uint64_t size) const {
  const std::uint64_t reserve_bytes = job_reserve_bytes_;
  return reserve_bytes == 0 || get_free_bytes() >= reserve_bytes + size;
}

std::uint64_t FragmentDisk::get_spare_bytes() const {
  const std::uint64_t reserve_bytes =
      std::max<std::uint64_t>(job_reserve_bytes_, get_used_bytes() / kGrowthDivisor);
  return std::max(get_free_bytes(), reserve_bytes) - reserve_bytes;
}

bool FragmentDisk::keeps_free_share(std::uint64_t size, double share) const {
  const Space space = measure_space();
  return space.free_bytes >
         size + static_cast<std::uint64_t>(share * static_cast<double>(space.capacity_bytes));
}

FragmentDisk::Space FragmentDisk::measure_space() const {
  struct statvfs status {};
  if (statvfs(directory_.c_str(), &status) != 0 || (status.f_files > 0 && status.f_favail == 0)) return {};
  const auto subtract_reserve = [&](std::uint64_t block_count) {
    return std::max<std::uint64_t>(block_count * status.f_frsize, reserved_bytes_) - reserved_bytes_;
  };
  // Like df, this omits the blocks that only root may use.
  return {subtract_reserve(status.f_bavail),
          subtract_reserve(status.f_blocks - status.f_bfree + status.f_bavail)};
}

void FragmentDisk::list_directory() {
  std::string message;
  try {
    fs::create_directory(directory_);
    const FileStamp stamp = read_file_stamp(directory_);
    if (stamp.device != directory_stamp_.device || stamp.inode != directory_stamp_.inode) {
      // An earlier process may have died before it synced the entry of a pack.
      for (const fs::path& path : {directory_, directory_ / ".."})
        sync_unless_read_only([&] { sync_directory(path); });
      directory_stamp_ = stamp;
    }
    for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
      std::error_code size_error;
      const std::uint64_t size = entry.file_size(size_error);
      if (const auto pack = PackGroup::parse_pack_name(entry.path().filename()))
        find_or_create_group(pack->first)->add_pack(pack->second, size_error ? 0 : size);
    }
  } catch (const std::system_error& error) {
    if (is_resource_shortage(error) && directory_stamp_ != FileStamp()) throw;
    message = error.what();
    if (message != get_directory_error()) spdlog::warn("unreadable fragment directory: {}", message);
  }
  const std::scoped_lock lock(groups_mutex_);
  directory_error_ = std::move(message);
}

void FragmentDisk::delete_dead_groups() {
  for (const auto& [key, group] : copy_groups()) {
    if (is_live(key) || !group->delete_packs()) continue;
    const std::scoped_lock lock(groups_mutex_);
    groups_.erase(key);
  }
}

void FragmentDisk::delete_from_group(const SegmentGroup& key, std::span<const FragmentId> fragments) {
  const std::shared_ptr<PackGroup> group = find_group(key);
  if (!group || fragments.empty()) return;
  const std::scoped_lock write_lock(write_mutex_);
  if (!group->delete_fragments(fragments)) return;
  const std::scoped_lock lock(groups_mutex_);
  groups_.erase(key);
}

bool FragmentDisk::is_live(const SegmentGroup& key) const {
  const std::scoped_lock lock(groups_mutex_);
  return keeps_group(ended_jobs_, key.job_id, key.retention);
}

bool FragmentDisk::is_garbage(const FragmentId& fragment) const {
  const std::scoped_lock lock(groups_mutex_);
  const auto live = live_segments_.find({fragment.job_id, get_locator(fragment.segment).retention});
  return live != live_segments_.end() && live->second->is_garbage(fragment.segment);
}

bool FragmentDisk::is_discarded(const FragmentId& fragment) const {
  const std::scoped_lock lock(groups_mutex_);
  return discarded_segments_.contains({fragment.job_id, fragment.segment});
}

FragmentDisk::Groups FragmentDisk::copy_groups() const {
  const std::scoped_lock lock(groups_mutex_);
  return groups_;
}

std::shared_ptr<PackGroup> FragmentDisk::find_group(const SegmentGroup& key) const {
  const std::scoped_lock lock(groups_mutex_);
  const auto entry = groups_.find(key);
  return entry == groups_.end() ? nullptr : entry->second;
}

std::shared_ptr<PackGroup> FragmentDisk::find_or_create_group(const SegmentGroup& key) {
  const std::scoped_lock lock(groups_mutex_);
  std::shared_ptr<PackGroup>& group = groups_[key];
  if (!group) group = std::make_shared<PackGroup>(directory_, key, counters_, read_monitor_);
  return group;
}

}  // namespace dfamin::storage
