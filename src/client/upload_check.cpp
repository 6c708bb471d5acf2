#include "client/upload_check.h"

#include <fmt/core.h>

namespace dfamin {

void UploadCheck::find_and_check_job(JobId job_id, const std::function<void(JobId)>& observe_job_id) {
  // A check with parts always has an ID, so that a delayed copy cannot mark a later job.
  if (job_id == 0) job_id = (result_ = client_.check_parts(name_, 0, {})).job_id;
  if (job_id == 0) return;
  observe_job_id(job_id);
  check_job(job_id);
}

bool UploadCheck::check_job(JobId job_id) {
  const bool was_sealed = result_.is_sealed;
  const std::size_t stored_count = std::exchange(stored_first_states_, {}).size();
  replacement_boundaries_.clear();
  result_.job_id = job_id;
  std::vector<const CheckedFile*> checked_parts;
  for (const CheckedFile& part : files_) {
    if (part.range.row_count > 0) checked_parts.push_back(&part);
  }
  if (checked_parts.empty()) checked_parts.push_back(files_.data());
  for (std::span<const CheckedFile* const> rest = checked_parts; !rest.empty();) {
    const std::size_t batch_size = std::min(kMaxCheckedPartCount, rest.size());
    check_batch(rest.first(batch_size));
    if (result_.is_sealed || result_.part_count == 0) break;
    rest = rest.subspan(batch_size);
  }
  return result_.is_sealed ? !was_sealed : stored_first_states_.size() > stored_count;
}

void UploadCheck::check_batch(std::span<const CheckedFile* const> batch) {
  PartCheck check;
  for (const CheckedFile* file : batch) check.parts.push_back(file->range);
  result_ = client_.check_parts(name_, result_.job_id, check);
  const std::vector<bool> is_stored = std::exchange(result_.is_stored, {});
  if (!result_.conflict.empty())
    throw JobConflictError(fmt::format("{}: {}", batch[is_stored.size()]->path, result_.conflict));
  for (const PartRange& part : result_.unreadable_parts)
    replacement_boundaries_.insert({part.first_state, part.get_end_state()});
  for (std::size_t index = 0; index < is_stored.size(); ++index) {
    if (is_stored[index]) stored_first_states_.push_back(batch[index]->range.first_state);
  }
}

}  // namespace dfamin
