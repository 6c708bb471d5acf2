#pragma once

#include <thread>

#include "automaton/part.h"
#include "client/api_client.h"

namespace dfamin {

inline constexpr std::chrono::seconds kUploadRenewalInterval{2};

inline PartRange get_part_range(const Part& part) {
  return {part.shape, part.range.first_state, part.range.row_count};
}

/// What a job has of the parts of one upload. If the job is sealed, it records the upload as unconfirmed, and
/// this object renews that record while it exists.
class UploadCheck {
 public:
  /// Requires `parts` as from open_parts.
  UploadCheck(ApiClient& client, const std::string& name, std::span<const Part> parts)
      : client_(client), name_(name), parts_(parts) {}

  /// Returns whether more parts are stored than before. Throws JobConflictError, which names the file.
  bool check_job(JobId job_id);

  /// Takes back an unconfirmed upload.
  void withdraw_upload() const;

  /// Of the last check, without `is_stored`.
  const PartCheckResult& get_result() const { return result_; }
  std::uint64_t get_upload_id() const { return scope_.upload_id; }
  bool is_stored(const PartRange& part) const {
    return result_.is_sealed || std::ranges::binary_search(stored_first_states_, part.first_state);
  }

 private:
  void check_batch(std::span<const Part* const> batch);
  void announce_upload();

  ApiClient& client_;
  const std::string& name_;
  std::span<const Part> parts_;
  PartCheckResult result_;
  std::vector<StateId> stored_first_states_;
  UploadScope scope_;
  std::jthread renewal_;
};

}  // namespace dfamin
