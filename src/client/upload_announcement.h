#pragma once

#include <future>
#include <thread>

#include "client/api_client.h"

namespace dfamin {

inline constexpr std::chrono::seconds kUploadRenewalInterval{2};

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
  std::uint64_t get_upload_id() const { return upload_id_; }
  std::uint64_t get_path_hash() const { return path_hash_; }

  /// Replaces the constructor's guess, once the inputs are open.
  void set_has_symbol_names(bool has_symbol_names);
  /// Announces the states `runs` to the job `job_id`. Requires wait_for_job_id.
  void announce_states(JobId job_id, std::span<const PartRange> runs);
  /// For an upload that has no rows to compare. A failure leaves the record.
  void withdraw_upload();

 private:
  void start_renewal(JobId job_id);
  void send_scope(JobId job_id, const std::stop_token& stop_token);

  ApiClient& client_;
  const std::string name_;
  std::uint64_t upload_id_;  ///< A job never records the ID of an ended upload again.
  std::uint64_t path_hash_ = 0;
  std::mutex mutex_;  ///< Guards `request_`.
  PartCheck request_;
  std::jthread renewal_;
  std::shared_future<JobId> job_id_;  ///< Last, because its task uses the other members.
};

}  // namespace dfamin
