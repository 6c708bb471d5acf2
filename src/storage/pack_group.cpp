#include "storage/pack_group.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <cinttypes>
#include <cstdio>

namespace dfamin::storage {
namespace {

namespace fs = std::filesystem;

/// An unreadable pack is rebuilt as a whole, so its size bounds the resulting repair.
constexpr std::uint64_t kMaxPackSize = 64 << 20;
/// An unreadable pack is retried after as long as it has been unreadable, up to this interval.
constexpr Clock::duration kMaxRetryInterval = std::chrono::minutes(10);
constexpr const char* kWideSuffix = "-wide.pack";

std::string make_pack_name(const SegmentGroup& key, std::uint32_t number) {
  return fmt::format("{}-{}-{}{}{}", key.job_id, static_cast<int>(key.retention), number,
                     key.save_number == 0 ? "" : fmt::format("-{}", key.save_number),
                     key.is_wide ? kWideSuffix : ".pack");
}

FragmentPresence make_unreadable_presence(Clock::time_point failure_time) {
  const std::int64_t seconds = (Clock::now() - failure_time) / std::chrono::seconds(1);
  return {.presence = Presence::kInUnreadablePack,
          .unreadable_seconds = static_cast<std::uint8_t>(std::min<std::int64_t>(seconds, UINT8_MAX))};
}

}  // namespace

std::optional<std::pair<SegmentGroup, std::uint32_t>> PackGroup::parse_pack_name(const std::string& name) {
  std::uint64_t job_id = 0;
  std::uint8_t retention = 0;
  std::uint32_t number = 0;
  std::uint32_t save_number = 0;
  if (std::sscanf(name.c_str(), "%" SCNu64 "-%" SCNu8 "-%" SCNu32 "-%" SCNu32, &job_id, &retention, &number,
                  &save_number) < 3)
    return std::nullopt;
  const SegmentGroup key{job_id, Retention{retention}, save_number, name.ends_with(kWideSuffix)};
  return name == make_pack_name(key, number) ? std::make_optional(std::pair(key, number)) : std::nullopt;
}

void PackGroup::add_pack(std::uint32_t number, std::uint64_t size) {
  const std::scoped_lock lock(mutex_);
  if (packs_.contains(number)) return;
  set_stamp(packs_[number], {.size = size});
  unscanned_packs_.insert(number);
  next_pack_number_ = std::max(next_pack_number_, number + 1);
}

void PackGroup::refresh_packs() {
  // Reads proceed between two packs.
  for (std::optional<std::uint32_t> number;;) {
    const auto lock = lock_index();
    const auto pack = number ? packs_.upper_bound(*number) : packs_.begin();
    if (pack == packs_.end()) return;
    number = pack->first;
    refresh_pack(*number);
  }
}

bool PackGroup::delete_packs() {
  const auto lock = lock_index();
  index_.clear();
  counters_.unverified_count -= std::exchange(unverified_fragments_, {}).size();
  for (const auto& [number, pack] : std::map(packs_)) {
    std::error_code error;
    if (pack.newer_version != 0) continue;
    fs::remove(get_pack_path(number), error);
    if (error) {
      mark_unreadable(number,
                      fmt::format("cannot remove {}: {}", get_pack_path(number).string(), error.message()));
    } else {
      erase_pack(number);
    }
  }
  return packs_.empty();
}

bool PackGroup::delete_fragments(std::span<const FragmentId> fragments) {
  refresh_packs();
  const auto lock = lock_index();
  std::set<std::uint32_t> pack_numbers;
  for (const FragmentId& fragment : fragments) {
    const auto entry = index_.find(fragment);
    if (entry == index_.end() || packs_.at(entry->second.pack_number).failure_time) continue;
    pack_numbers.insert(entry->second.pack_number);
    counters_.unverified_count -= unverified_fragments_.erase(fragment);
    index_.erase(entry);
  }
  for (const std::uint32_t number : pack_numbers) free_unindexed_bytes(number);
  return packs_.empty();
}

bool PackGroup::verify_fragment(const FragmentId& fragment) {
  if (const auto lock = lock_index(); find_readable_copy(fragment) != fragment) return false;
  Bytes payload;
  return read_range({fragment, 0, get_fragment_size(fragment)}, payload);
}

void PackGroup::append_records(std::span<const ByteSpan> records) {
  auto lock = lock_index();
  if (packs_.empty() || !packs_.rbegin()->second.is_appendable)
    packs_[next_pack_number_++].is_appendable = true;
  const std::uint32_t number = packs_.rbegin()->first;
  Pack& pack = packs_.rbegin()->second;
  const FileStamp previous_stamp = pack.stamp;
  pack.is_being_written = true;
  lock.unlock();

  FileStamp stamp;
  try {
    stamp = append_to_pack(get_pack_path(number), previous_stamp, records);
  } catch (const std::exception&) {
    lock.lock();
    pack.is_being_written = pack.is_appendable = false;
    previous_stamp.size == 0 ? erase_pack(number) : refresh_pack(number);
    throw;
  }

  lock.lock();
  pack.is_being_written = false;
  pack.is_appendable &= stamp.size < kMaxPackSize;
  set_stamp(pack, stamp, previous_stamp.size - pack.used_bytes);
  Location location{number, previous_stamp.size};
  for (const ByteSpan record : records) {
    index_[parse_record_header(record).value()] = location;
    location.offset += record.size();
  }
}

bool PackGroup::read_range(FragmentRange range, Bytes& output) {
  auto lock = lock_index();
  range.fragment = find_readable_copy(range.fragment).value_or(range.fragment);
  const auto entry = index_.find(range.fragment);
  if (entry == index_.end()) return false;
  const Location location = entry->second;
  const std::uint64_t fragment_size = get_fragment_size(range.fragment);
  const bool completes_verification =
      range.size == fragment_size && unverified_fragments_.contains(range.fragment);
  lock.unlock();

  validate_range(range.offset, range.size, fragment_size);
  bool is_intact = false;
  try {
    const ReadMonitor::Read read(read_monitor_, get_pack_path(location.pack_number));
    is_intact = read_from_pack(read.get_path(), location.offset, range, output);
  } catch (const std::system_error& error) {
    lock.lock();
    if (packs_.contains(location.pack_number)) handle_pack_error(location.pack_number, error);
    return false;
  }
  if (is_intact && !completes_verification) return true;
  lock.lock();
  if (is_intact) {
    counters_.unverified_count -= unverified_fragments_.erase(range.fragment);
  } else {
    // Otherwise the next refresh of a changed pack would list the record again.
    if (packs_.contains(location.pack_number)) refresh_pack(location.pack_number);
    drop_corrupt_record(range.fragment, location);
  }
  return is_intact;
}

FragmentPresence PackGroup::probe_fragment(FragmentId fragment) {
  const auto lock = lock_index();
  fragment = find_readable_copy(fragment).value_or(fragment);
  if (index_.contains(fragment)) refresh_pack(index_.at(fragment).pack_number);
  if (const auto entry = index_.find(fragment); entry != index_.end()) {
    if (const auto time = packs_.at(entry->second.pack_number).failure_time)
      return make_unreadable_presence(*time);
    return {unverified_fragments_.contains(fragment) ? Presence::kUnverified : Presence::kStored};
  }
  std::optional<Clock::time_point> latest_failure_time;
  for (const auto& [number, pack] : packs_) {
    if (pack.newer_version != 0 && !pack.failure_time) return {Presence::kInNewerPack, pack.newer_version};
    latest_failure_time = std::max(latest_failure_time, pack.failure_time);
  }
  return latest_failure_time ? make_unreadable_presence(*latest_failure_time) : FragmentPresence();
}

bool PackGroup::has_fragment(const FragmentId& fragment) {
  const auto lock = lock_index();
  return find_readable_copy(fragment).has_value();
}

std::vector<FragmentId> PackGroup::list_fragments() {
  const auto lock = lock_index();
  std::vector<FragmentId> fragments;
  fragments.reserve(index_.size());
  for (const auto& entry : index_) fragments.push_back(entry.first);
  return fragments;
}

std::vector<FragmentId> PackGroup::list_segment_fragments(const SegmentRef& segment) {
  const auto lock = lock_index();
  std::vector<FragmentId> fragments;
  for (auto entry = index_.lower_bound({key_.job_id, segment});
       entry != index_.end() && entry->first.segment == segment; ++entry)
    fragments.push_back(entry->first);
  return fragments;
}

std::optional<FragmentId> PackGroup::find_unverified_fragment() {
  const auto lock = lock_index();
  return unverified_fragments_.empty() ? std::nullopt : std::make_optional(*unverified_fragments_.begin());
}

void PackGroup::evict_packs() {
  std::unique_lock lock(mutex_);
  const std::map<std::uint32_t, Pack> packs = packs_;
  lock.unlock();
  for (const auto& pack : packs) evict_cached_pages(get_pack_path(pack.first));
}

fs::path PackGroup::get_pack_path(std::uint32_t number) const {
  return directory_ / make_pack_name(key_, number);
}

std::unique_lock<std::mutex> PackGroup::lock_index() {
  std::unique_lock lock(mutex_);
  for (; !unscanned_packs_.empty(); unscanned_packs_.erase(unscanned_packs_.begin()))
    refresh_pack(*unscanned_packs_.begin());
  return lock;
}

std::optional<FragmentId> PackGroup::find_readable_copy(const FragmentId& fragment) const {
  const auto is_readable = [&](const auto& entry) {
    return !packs_.at(entry->second.pack_number).failure_time;
  };
  if (const auto entry = index_.find(fragment); entry != index_.end() && is_readable(entry)) return fragment;
  if (key_.is_wide || get_locator(fragment.segment).data_count != 1) return std::nullopt;
  for (auto entry = index_.lower_bound({fragment.job_id, fragment.segment});
       entry != index_.end() && entry->first.segment == fragment.segment; ++entry) {
    if (is_readable(entry)) return entry->first;
  }
  return std::nullopt;
}

void PackGroup::refresh_pack(std::uint32_t number) try {
  Pack& pack = packs_.at(number);
  if (pack.is_being_written) return;
  const ReadMonitor::Read read(read_monitor_, get_pack_path(number));
  const FileStamp stamp = read_file_stamp(read.get_path());
  if (stamp == pack.stamp && !(pack.failure_time && Clock::now() >= pack.retry_time)) return;
  pack.is_appendable = false;
  const bool is_retry = pack.failure_time.has_value();
  if (is_retry)
    pack.retry_time = Clock::now() + std::min(Clock::now() - *pack.failure_time, kMaxRetryInterval);
  PackContent content;
  try {
    content = scan_pack(read, key_, is_retry);
  } catch (const std::system_error& error) {
    if (!is_resource_shortage(error)) set_stamp(pack, stamp);
    throw;
  }
  set_stamp(pack, stamp, content.hole_bytes);
  pack.newer_version = content.newer_version;
  if (pack.newer_version != 0) {
    spdlog::error("{} is left unchanged: {}", get_pack_path(number).string(),
                  describe_newer_version(pack.newer_version));
  }
  if (content.error.empty()) {
    pack.failure_time.reset();
  } else {
    mark_unreadable(number, content.error);
  }
  replace_records(number, content);
} catch (const std::system_error& error) {
  handle_pack_error(number, error);
}

void PackGroup::replace_records(std::uint32_t number, const PackContent& content) {
  const bool is_readable = !packs_.at(number).failure_time;
  std::vector<FragmentId> previous_fragments;
  if (!unscanned_packs_.contains(number)) previous_fragments = list_pack_fragments(number);
  for (const FragmentId& fragment : previous_fragments) index_.erase(fragment);
  for (const auto& [fragment, offset] : content.record_offsets) {
    Location& location = index_.try_emplace(fragment, Location{number, offset}).first->second;
    // A later record has replaced a corrupt one.
    if (!is_readable || (location.pack_number > number && !packs_.at(location.pack_number).failure_time))
      continue;
    location = {number, offset};
    if (unverified_fragments_.insert(fragment).second) ++counters_.unverified_count;
  }
  std::erase_if(previous_fragments, [&](const FragmentId& fragment) { return index_.contains(fragment); });
  if (previous_fragments.empty()) return;
  counters_.corrupt_count += previous_fragments.size();
  for (const FragmentId& fragment : previous_fragments)
    counters_.unverified_count -= unverified_fragments_.erase(fragment);
  spdlog::warn("missing or corrupt fragments: path={} count={}", get_pack_path(number).string(),
               previous_fragments.size());
}

void PackGroup::handle_pack_error(std::uint32_t number, const std::system_error& error) {
  if (is_resource_shortage(error)) throw error;
  if (error.code() != std::errc::no_such_file_or_directory || packs_.at(number).is_being_written)
    return mark_unreadable(number, error.what());
  replace_records(number, {});
  erase_pack(number);
}

void PackGroup::mark_unreadable(std::uint32_t number, const std::string& error) {
  Pack& pack = packs_.at(number);
  if (pack.failure_time) return;
  pack.is_appendable = false;
  pack.failure_time = pack.retry_time = Clock::now();
  const std::vector<FragmentId> fragments = list_pack_fragments(number);
  counters_.corrupt_count += std::max<std::size_t>(fragments.size(), 1);
  for (const FragmentId& fragment : fragments)
    counters_.unverified_count -= unverified_fragments_.erase(fragment);
  spdlog::warn("unreadable pack: {}", error);
}

void PackGroup::drop_corrupt_record(const FragmentId& fragment, Location location) {
  const auto entry = index_.find(fragment);
  if (entry == index_.end() || entry->second != location) return;
  index_.erase(entry);
  ++counters_.corrupt_count;
  packs_.at(location.pack_number).is_appendable = false;
  const fs::path path = get_pack_path(location.pack_number);
  spdlog::warn("corrupt fragment: path={} offset={}", path.string(), location.offset);
  if (unverified_fragments_.erase(fragment) > 0) {
    --counters_.unverified_count;
    return;
  }
  // Damage is rarely confined to one record.
  for (const FragmentId& neighbor : list_pack_fragments(location.pack_number)) {
    if (!packs_.at(location.pack_number).failure_time && unverified_fragments_.insert(neighbor).second)
      ++counters_.unverified_count;
  }
  evict_cached_pages(path);
}

std::vector<FragmentId> PackGroup::list_pack_fragments(std::uint32_t number) const {
  std::vector<FragmentId> fragments;
  for (const auto& [fragment, location] : index_) {
    if (location.pack_number == number) fragments.push_back(fragment);
  }
  return fragments;
}

void PackGroup::free_unindexed_bytes(std::uint32_t number) try {
  Pack& pack = packs_.at(number);
  std::map<std::uint64_t, std::uint64_t> record_sizes;
  std::uint64_t record_bytes = 0;
  for (const auto& [fragment, location] : index_) {
    if (location.pack_number == number)
      record_bytes += record_sizes[location.offset] = get_record_size(fragment);
  }
  if (record_sizes.empty()) {
    fs::remove(get_pack_path(number));
    return erase_pack(number);
  }
  set_stamp(pack, punch_holes(get_pack_path(number), pack.stamp, std::move(record_sizes)),
            pack.stamp.size - record_bytes);
} catch (const std::system_error& error) {
  handle_pack_error(number, error);
}

void PackGroup::set_stamp(Pack& pack, const FileStamp& stamp, std::uint64_t hole_bytes) {
  pack.stamp = stamp;
  const std::uint64_t used_bytes = stamp.size - std::min(hole_bytes, stamp.size);
  counters_.used_bytes += used_bytes - std::exchange(pack.used_bytes, used_bytes);
}

void PackGroup::erase_pack(std::uint32_t number) {
  counters_.used_bytes -= packs_.at(number).used_bytes;
  packs_.erase(number);
}

}  // namespace dfamin::storage
