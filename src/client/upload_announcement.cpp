#include "client/upload_announcement.h"

#include <unistd.h>
#include <xxhash.h>

#include <climits>
#include <filesystem>

#include "api/part_ranges.h"
#include "base/file.h"
#include "base/periodic_task.h"
#include "interchange/input_files.h"

namespace dfamin {
namespace {

/// On another machine or in another working directory, the same path has other parts.
std::uint64_t hash_path(const std::string& path) {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), HOST_NAME_MAX);
  std::error_code ignored;
  const std::string text =
      fmt::format("{}:{}", host_name.data(), std::filesystem::absolute(path, ignored).string());
  return XXH3_64bits(text.data(), text.size());
}

/// Returns nothing for a stream, which may be another part each time. A directory counts with its entries.
std::optional<std::uint64_t> hash_input(const std::string& path) try {
  namespace fs = std::filesystem;
  if (path == kStandardStreamPath || fs::is_other(path)) return std::nullopt;
  if (!fs::is_directory(path)) return hash_path(path);
  std::uint64_t hash = hash_path(std::filesystem::path(path) / "");
  for (const std::string& entry : list_apparent_inputs(path)) hash += hash_path(entry);
  return hash;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

std::uint64_t generate_upload_id() { return generate_row_hash_key()[0] | 1; }

}  // namespace

UploadAnnouncement::UploadAnnouncement(ApiClient& client, std::string name,
                                       std::span<const std::string> input_paths, bool has_symbol_names)
    : client_(client),
      name_(std::move(name)),
      upload_id_(generate_upload_id()),
      request_{.scope = {.upload_id = upload_id_,
                         .end_state = kStateNumberLimit,
                         .has_symbol_names = has_symbol_names,
                         .may_be_att_text = std::ranges::count(input_paths, kStandardStreamPath) > 0}} {
  for (const std::string& path : input_paths) path_hash_ += hash_input(path).value_or(upload_id_);
  request_.scope.path_hash = path_hash_;
  job_id_ = std::async(std::launch::async, [this] {
    const PartCheckResult job = client_.check_parts(name_, 0, {});
    request_.revision = job.revision;
    if (job.is_sealed || job.part_count > 0) start_renewal(job.job_id);
    return job.job_id;
  });
}

UploadAnnouncement::~UploadAnnouncement() {
  if (std::uncaught_exceptions() == 0) return;
  try_get_job_id();  // An early error must not overtake the announcement.
  client_.abort_requests();
}

JobId UploadAnnouncement::try_get_job_id() const try {
  return job_id_.wait_for(std::chrono::seconds(3)) == std::future_status::ready ? job_id_.get() : 0;
} catch (const std::runtime_error&) {
  return 0;
}

void UploadAnnouncement::set_has_symbol_names(bool has_symbol_names) {
  const std::lock_guard lock(mutex_);
  request_.scope.has_symbol_names = has_symbol_names;
  request_.scope.may_be_att_text = false;
}

void UploadAnnouncement::announce_states(JobId job_id, std::span<const PartRange> runs) {
  UploadScope scope = make_upload_scope(upload_id_, runs);
  scope.path_hash = path_hash_;
  {
    const std::lock_guard lock(mutex_);
    scope.has_symbol_names = request_.scope.has_symbol_names;
    request_.scope = scope;
  }
  start_renewal(job_id);
}

void UploadAnnouncement::withdraw_upload() try {
  const JobId job_id = try_get_job_id();
  if (job_id == 0 || !renewal_.joinable()) return;
  renewal_ = {};
  request_.scope.upload_id = generate_upload_id();
  client_.finish_parts(name_, {job_id, std::exchange(upload_id_, request_.scope.upload_id)}, {});
} catch (const std::runtime_error& error) {
  spdlog::warn("job {} may keep this upload as unconfirmed: {}", name_, error.what());
}

void UploadAnnouncement::start_renewal(JobId job_id) {
  send_scope(job_id, {});
  if (renewal_.joinable()) return;
  renewal_ = std::jthread([this, job_id](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      sleep_until(Clock::now() + kUploadRenewalInterval, stop_token);
      try {
        send_scope(job_id, stop_token);
      } catch (const std::exception& error) {
        spdlog::debug("renewing the upload: {}", error.what());  // finish_parts reports a lasting error.
      }
    }
  });
}

void UploadAnnouncement::send_scope(JobId job_id, const std::stop_token& stop_token) {
  for (std::unique_lock lock(mutex_); !stop_token.stop_requested();) {
    const PartCheck request = request_;
    lock.unlock();
    const PartCheckResult result = client_.check_parts(name_, job_id, request);
    lock.lock();
    request_.revision = result.revision;
    if (!result.is_outdated) return;
  }
}

}  // namespace dfamin
