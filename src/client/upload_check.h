#pragma once

#include "automaton/part.h"
#include "client/api_client.h"

namespace dfamin {

inline PartRange get_part_range(const Part& part) {
  return {part.shape, part.range.first_state, part.range.row_count};
}

/// What a job has of the parts of one upload.
class UploadCheck {
 public:
  /// Requires `parts` as from open_parts.
  UploadCheck(ApiClient& client, const std::string& name, std::span<const Part> parts)
      : client_(client), name_(name), parts_(parts) {}

  /// Returns whether more parts are stored than before. Throws JobConflictError, which names the file.
  bool check_job(JobId job_id);

  /// Of the last check, without `is_stored`.
  const PartCheckResult& get_result() const { return result_; }
  bool is_stored(const PartRange& part) const {
    return result_.is_sealed || std::ranges::binary_search(stored_first_states_, part.first_state);
  }

 private:
  void check_batch(std::span<const Part* const> batch);

  ApiClient& client_;
  const std::string& name_;
  std::span<const Part> parts_;
  PartCheckResult result_;
  std::vector<StateNumber> stored_first_states_;
};

}  // namespace dfamin
