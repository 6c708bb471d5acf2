#include "client/upload.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "automaton/input_segment.h"

namespace dfamin {
namespace {

/// Enough to hide the round trips and disk syncs of a segment behind the transfer of the others.
constexpr unsigned kUploadConnectionCount = 6;

PartRange get_part_range(const Part& part) {
  return {part.shape, part.range.first_state, part.range.row_count};
}

class Uploader {
 public:
  Uploader(ApiClient& client, const std::string& name, const TransferObserver& observe)
      : client_(client),
        name_(name),
        observe_(observe),
        requests_(client, kUploadConnectionCount, [this](StoredSegment segment) {
          observe_(segment.receipt.end_state - segment.receipt.first_state);
          parts_[segment.part_index].receipts.push_back(std::move(segment.receipt));
        }) {}

  void upload_part(const Part& part, unsigned thread_count) {
    read_input_segments(part, {.thread_count = thread_count}, /*compress=*/true, [&](InputSegment segment) {
      // Not before the first valid segment, so that most invalid files do not even create the job.
      if (segment.summary.range.first_state == part.range.first_state) begin_part(get_part_range(part));
      add_segment(std::move(segment));
    });
  }

  UploadSummary finish_upload() {
    requests_.drain_results();
    if (!parts_.empty()) client_.finish_parts(name_, summary_.job_id, parts_);
    return summary_;
  }

 private:
  struct StoredSegment {
    std::size_t part_index;
    SegmentReceipt receipt;
  };

  void begin_part(const PartRange& range) {
    const UploadSession session = client_.begin_upload(name_, range);
    if (!parts_.empty() && session.job_id != summary_.job_id) {
      throw JobNotFoundError(fmt::format("job {} was deleted during the upload", name_));
    }
    summary_.job_id = session.job_id;
    parts_.push_back({.range = range});
    is_part_stored_ = session.is_stored;
    earlier_receipts_.clear();
    for (const SegmentReceipt& receipt : session.receipts) {
      earlier_receipts_[{receipt.first_state, receipt.end_state, receipt.checksum}] = receipt;
    }
  }

  void add_segment(InputSegment segment) {
    FinishedPart& part = parts_.back();
    const StateRange range = segment.summary.range;
    part.checksum += segment.summary.checksum;
    const auto earlier =
        earlier_receipts_.find({range.first_state, range.get_end_state(), segment.summary.checksum});
    if (is_part_stored_ || earlier != earlier_receipts_.end()) {
      if (!is_part_stored_) part.receipts.push_back(earlier->second);
      summary_.skipped_bytes += segment.content.size();
      observe_(range.row_count);
      return;
    }
    summary_.sent_bytes += segment.content.size();
    requests_.submit_task([this, job_id = summary_.job_id, part_index = parts_.size() - 1,
                           part_range = part.range, segment = std::move(segment)](std::monostate&) mutable {
      const Bytes content = std::move(segment.content);  // Freed now, not when the result is consumed.
      return StoredSegment{
          part_index, client_.store_segment(name_, job_id, part_range, segment.summary.checksum, content)};
    });
  }

  ApiClient& client_;
  const std::string& name_;
  const TransferObserver& observe_;
  UploadSummary summary_;
  std::vector<FinishedPart> parts_;

  // Of the part that is being read. The key of a receipt is its first state, end state and checksum.
  bool is_part_stored_ = false;
  std::map<std::tuple<StateId, StateId, std::uint64_t>, SegmentReceipt> earlier_receipts_;

  RequestPipeline<StoredSegment> requests_;
};

}  // namespace

std::vector<Part> merge_with_uploaded_parts(ApiClient& client, const std::string& name,
                                            std::span<const Part> parts) {
  std::vector<Part> merged;
  for (const PartRange& uploaded : client.list_parts(name)) {
    if (std::ranges::find(parts, uploaded, get_part_range) != parts.end()) continue;
    merged.push_back({.path = fmt::format("an earlier upload to job {}", name),
                      .shape = uploaded.shape,
                      .range = {uploaded.first_state, uploaded.row_count}});
  }
  merged.insert(merged.end(), parts.begin(), parts.end());
  return merged;
}

UploadSummary upload_parts(ApiClient& client, const std::string& name, std::span<const Part> parts,
                           unsigned thread_count, const TransferObserver& observe) {
  Uploader uploader(client, name, observe);
  for (const Part& part : parts) uploader.upload_part(part, thread_count);
  return uploader.finish_upload();
}

}  // namespace dfamin
