#pragma once

#include <set>

#include "automaton/part.h"
#include "client/api_client.h"

namespace dfamin {

inline PartRange get_part_range(const Part& part) {
  return {part.shape, part.range.first_state, part.range.row_count};
}

/// A part or a shard file.
struct CheckedFile {
  std::string path;
  PartRange range;
};

/// What a job has of the files of one upload.
class UploadCheck {
 public:
  /// Requires at least one file, and ascending ranges.
  UploadCheck(ApiClient& client, const std::string& name, std::vector<CheckedFile> files)
      : client_(client), name_(name), files_(std::move(files)) {}

  /// Applies check_job to the job with `job_id`, or for 0 to the one that has the name, if any. First passes
  /// its ID to `observe_job_id`.
  void find_and_check_job(JobId job_id, const std::function<void(JobId)>& observe_job_id);

  /// Returns whether more parts are stored than before. Throws JobConflictError, which names the file.
  bool check_job(JobId job_id);

  /// Of the last check, without `is_stored`.
  const PartCheckResult& get_result() const { return result_; }
  bool is_stored(const PartRange& part) const {
    return result_.is_sealed || std::ranges::binary_search(stored_first_states_, part.first_state);
  }
  /// Whether an unreadable part or group of the job begins or ends at `state`.
  bool is_replacement_boundary(StateNumber state) const { return replacement_boundaries_.contains(state); }

 private:
  void check_batch(std::span<const CheckedFile* const> batch);

  ApiClient& client_;
  const std::string& name_;
  std::vector<CheckedFile> files_;
  PartCheckResult result_;
  std::vector<StateNumber> stored_first_states_;
  std::set<StateNumber> replacement_boundaries_;
};

}  // namespace dfamin
