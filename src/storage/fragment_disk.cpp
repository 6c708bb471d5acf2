#include "storage/fragment_disk.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <cinttypes>
#include <cstdio>

#include "base/file.h"
#include "base/format_version.h"

namespace dfamin::storage {
namespace {

namespace fs = std::filesystem;

/// A damaged header hides the records that follow it, so the pack size bounds the resulting repair.
constexpr std::uint64_t kMaxPackSize = 64 << 20;

/// The only write path of storage. Creates the pack if `offset` is 0.
void write_durably(const fs::path& path, std::uint64_t offset, std::span<const Bytes> records) {
  const bool is_new = offset == 0;
  const File file(path, O_WRONLY | (is_new ? O_CREAT | O_EXCL : 0), kPrivateFileMode);
  if (const std::uint64_t size = file.get_size(); size != offset) {
    throw CorruptDataError(fmt::format("{} has {} bytes, expected {}", path.string(), size, offset));
  }
  for (const Bytes& record : records) {
    file.write_at(offset, record);
    offset += record.size();
  }
  file.sync_to_disk();
  if (is_new) sync_directory(path.parent_path());
}

bool read_verified(const File& pack, std::uint64_t record_offset, const FragmentRange& range, Bytes& output) {
  const SegmentRef& segment = range.fragment.segment;
  const std::uint64_t first_block = range.offset / kBlockSize;
  const std::uint64_t end_block = count_blocks(range.offset + range.size);
  const std::uint64_t block_offset = first_block * kBlockSize;
  Bytes checksums((end_block - first_block) * kChecksumSize);
  Bytes blocks(std::min(end_block * kBlockSize, get_fragment_size(segment)) - block_offset);
  const auto read_fully = [&](std::uint64_t offset, Bytes& bytes) {
    return pack.read_at(record_offset + offset, bytes) == bytes.size();
  };
  const bool is_intact = read_fully(kRecordHeaderSize + first_block * kChecksumSize, checksums) &&
                         read_fully(get_payload_offset(segment) + block_offset, blocks) &&
                         verify_blocks(range.fragment, first_block, blocks, checksums);
  if (is_intact) output.append(ByteSpan(blocks).subspan(range.offset - block_offset, range.size));
  return is_intact;
}

/// Whether `error` means that stored bytes are gone, unlike for example a lack of file descriptors.
bool is_data_loss(const std::system_error& error) {
  return error.code() == std::errc::no_such_file_or_directory || error.code() == std::errc::io_error;
}

}  // namespace

struct FragmentDisk::Group {
  struct Location {
    std::uint32_t pack_number = 0;
    std::uint64_t offset = 0;
  };

  std::mutex mutex;  ///< Guards the next four members.
  bool is_loaded = false;
  std::set<std::uint32_t> pack_numbers;
  std::set<std::uint32_t> newer_pack_numbers;  ///< Those with a record of a newer version. Never deleted.
  std::map<FragmentId, Location> index;

  // Guarded by `write_mutex_`.
  Location next_location;  ///< Offset 0 starts a new pack.
  std::uint64_t used_bytes = 0;
};

FragmentDisk::FragmentDisk(fs::path directory, std::uint64_t reserved_bytes)
    : directory_(std::move(directory)), reserved_bytes_(reserved_bytes) {
  fs::create_directories(directory_);
  sync_directory(directory_ / "..");
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
    std::uint64_t job_id = 0;
    std::uint8_t retention = 0;
    std::uint32_t pack_number = 0;
    if (std::sscanf(entry.path().filename().c_str(), "%" SCNu64 "-%" SCNu8 "-%" SCNu32, &job_id, &retention,
                    &pack_number) != 3) {
      continue;
    }
    std::shared_ptr<Group>& group = groups_[{job_id, Retention{retention}}];
    if (!group) group = std::make_shared<Group>();
    group->pack_numbers.insert(pack_number);
    group->used_bytes += entry.file_size();
    used_bytes_ += entry.file_size();
  }
}

void FragmentDisk::append_records(const SegmentGroup& key, std::span<const Bytes> records) {
  std::uint64_t size = 0;
  for (const Bytes& record : records) size += record.size();
  const std::scoped_lock write_lock(write_mutex_);
  if (!is_live(key)) {
    throw UnavailableError(fmt::format("the segments of job {} have been deleted", key.job_id));
  }
  if (const std::uint64_t free_bytes = get_free_bytes(); free_bytes < size) {
    throw UnavailableError(fmt::format("disk is full: {} bytes are free beyond the reserve of {}, {} needed",
                                       free_bytes, reserved_bytes_, size));
  }

  const std::shared_ptr<Group> group = find_or_create_group(key);
  Group::Location location = std::exchange(group->next_location, {});
  if (location.offset == 0) {
    const std::scoped_lock lock(group->mutex);
    location.pack_number = group->pack_numbers.empty() ? 0 : *group->pack_numbers.rbegin() + 1;
    group->pack_numbers.insert(location.pack_number);
  }
  write_durably(get_pack_path(key, location.pack_number), location.offset, records);
  group->used_bytes += size;
  used_bytes_ += size;

  const std::scoped_lock lock(group->mutex);
  for (const Bytes& record : records) {
    group->index[parse_record_header(record).value()] = location;
    location.offset += record.size();
  }
  if (location.offset < kMaxPackSize) group->next_location = location;
}

bool FragmentDisk::read_range(const FragmentRange& range, Bytes& output) {
  const SegmentGroup key = range.fragment.get_group();
  const std::shared_ptr<Group> group = find_group(key);
  if (!group) return false;
  std::unique_lock lock(group->mutex);
  const auto entry = group->index.find(range.fragment);
  if (entry == group->index.end()) return false;
  const Group::Location location = entry->second;
  lock.unlock();

  validate_range(range.offset, range.size, get_fragment_size(range.fragment.segment));
  const fs::path path = get_pack_path(key, location.pack_number);
  try {
    if (read_verified(File(path, O_RDONLY), location.offset, range, output)) return true;
  } catch (const std::system_error& error) {
    if (!is_data_loss(error)) throw;
  }
  lock.lock();
  if (group->index.erase(range.fragment) > 0) {
    ++corrupt_count_;
    spdlog::warn("corrupt fragment: path={} offset={}", path.string(), location.offset);
  }
  return false;
}

bool FragmentDisk::lacks_fragment(const FragmentId& fragment) {
  if (!is_live(fragment.get_group())) return false;
  const std::shared_ptr<Group> group = find_group(fragment.get_group());
  if (!group) return true;
  const std::scoped_lock lock(group->mutex);
  return !group->index.contains(fragment);
}

std::vector<FragmentId> FragmentDisk::list_fragments() {
  std::vector<FragmentId> fragments;
  for (const auto& [key, group] : copy_groups()) {
    const std::scoped_lock lock(group->mutex);
    load_index(key, *group);
    for (const auto& entry : group->index) fragments.push_back(entry.first);
  }
  return fragments;
}

void FragmentDisk::retain_groups(const LiveGroups& live_groups) {
  const std::scoped_lock write_lock(write_mutex_);
  {
    const std::scoped_lock groups_lock(groups_mutex_);
    live_groups_ = live_groups;
  }
  for (const auto& [key, group] : copy_groups()) {
    if (is_live(key)) continue;
    const std::scoped_lock lock(group->mutex);
    load_index(key, *group);
    group->index.clear();
    for (const std::uint32_t pack_number : group->pack_numbers) {
      if (!group->newer_pack_numbers.contains(pack_number)) fs::remove(get_pack_path(key, pack_number));
    }
    used_bytes_ -= group->used_bytes;
    const std::scoped_lock groups_lock(groups_mutex_);
    groups_.erase(key);
  }
}

std::uint64_t FragmentDisk::get_free_bytes() const {
  std::error_code error;
  const std::uint64_t available_bytes = fs::space(directory_, error).available;
  return error || available_bytes < reserved_bytes_ ? 0 : available_bytes - reserved_bytes_;
}

fs::path FragmentDisk::get_pack_path(const SegmentGroup& key, std::uint32_t pack_number) const {
  return directory_ / fmt::format("{}-{}-{}.pack", key.job_id, static_cast<int>(key.retention), pack_number);
}

bool FragmentDisk::is_live(const SegmentGroup& key) {
  const std::scoped_lock lock(groups_mutex_);
  return key.job_id >= live_groups_.job_id_limit || live_groups_.groups.contains(key);
}

FragmentDisk::Groups FragmentDisk::copy_groups() {
  const std::scoped_lock lock(groups_mutex_);
  return groups_;
}

std::shared_ptr<FragmentDisk::Group> FragmentDisk::find_group(const SegmentGroup& key) {
  std::unique_lock groups_lock(groups_mutex_);
  const auto entry = groups_.find(key);
  if (entry == groups_.end()) return nullptr;
  std::shared_ptr<Group> group = entry->second;
  groups_lock.unlock();
  const std::scoped_lock lock(group->mutex);
  load_index(key, *group);
  return group;
}

std::shared_ptr<FragmentDisk::Group> FragmentDisk::find_or_create_group(const SegmentGroup& key) {
  if (std::shared_ptr<Group> group = find_group(key)) return group;
  const auto group = std::make_shared<Group>();
  group->is_loaded = true;
  const std::scoped_lock lock(groups_mutex_);
  return groups_[key] = group;
}

void FragmentDisk::load_index(const SegmentGroup& key, Group& group) const {
  if (group.is_loaded) return;
  // Ascending order lets a repaired record replace the corrupt one.
  for (const std::uint32_t pack_number : group.pack_numbers) {
    try {
      const File pack(get_pack_path(key, pack_number), O_RDONLY);
      const std::uint64_t pack_size = pack.get_size();
      std::array<std::byte, kRecordHeaderSize> header;
      for (std::uint64_t offset = 0; pack.read_at(offset, header) == header.size();) {
        const std::optional<FragmentId> fragment = parse_record_header(header);
        if (!fragment || get_record_size(fragment->segment) > pack_size - offset) break;
        group.index[*fragment] = {pack_number, offset};
        offset += get_record_size(fragment->segment);
      }
    } catch (const std::system_error& error) {
      if (!is_data_loss(error)) throw;
      spdlog::warn("unreadable pack: {}", error.what());
    } catch (const UnsupportedVersionError& error) {
      spdlog::error("{} is left unchanged: {}", get_pack_path(key, pack_number).string(), error.what());
      group.newer_pack_numbers.insert(pack_number);
    }
  }
  group.is_loaded = true;
}

}  // namespace dfamin::storage
