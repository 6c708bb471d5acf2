#pragma once

#include <future>
#include <thread>

#include "client/api_client.h"

namespace dfamin {

inline constexpr std::chrono::seconds kUploadRenewalInterval{2};

/// Returns the `source_hash` of this process. See UploadScope.
std::uint64_t hash_upload_source();

/// Makes a job with finished parts record an upload as unconfirmed, from before the inputs are opened, and
/// renews that record while it exists. If an exception destroys it, it aborts `client`.
class UploadAnnouncement {
 public:
  /// Does not block, so that an invalid input is reported even during an outage.
  UploadAnnouncement(ApiClient& client, std::string name, std::span<const std::string> input_paths,
                     bool has_symbol_names);
  ~UploadAnnouncement();

  /// Returns 0 if the name was free.
  JobId wait_for_job_id() const { return job_id_.get(); }
  /// As wait_for_job_id, but also returns 0 after an error or a few seconds.
  JobId try_get_job_id() const;
  /// Returns 0 unless the upload is announced. Requires wait_for_job_id.
  std::uint64_t get_upload_id() const { return renewal_.joinable() ? upload_id_ : 0; }

  /// Announces the states `runs` to the job `job_id`. Requires wait_for_job_id.
  void announce_states(JobId job_id, std::span<const PartRange> runs, bool has_new_states);
  /// For an upload that has no rows to compare. A failure leaves the record.
  void withdraw_upload();

 private:
  void start_renewal(JobId job_id);
  void send_scope(JobId job_id, const std::stop_token& stop_token);

  ApiClient& client_;
  const std::string name_;
  std::uint64_t upload_id_;  ///< A job never records the ID of an ended upload again.
  std::mutex mutex_;         ///< Guards `request_`.
  PartCheck request_;
  std::jthread renewal_;
  std::shared_future<JobId> job_id_;  ///< Last, because its task uses the other members.
};

}  // namespace dfamin
