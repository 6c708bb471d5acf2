#include "client/upload.h"

#include <fmt/core.h>

#include <algorithm>
#include <future>

#include "automaton/digest.h"
#include "automaton/input_segment.h"

namespace dfamin {
namespace {

/// Enough to hide the round trips and disk syncs of a segment behind the transfer of the others.
constexpr unsigned kUploadConnectionCount = 6;
/// With this many parts, those round trips outweigh the transfer.
constexpr std::size_t kManyPartsCount = 64;
constexpr unsigned kManyPartsConnectionCount = 16;

PartRange get_part_range(const Part& part) {
  return {part.shape, part.range.first_state, part.range.row_count};
}

/// The first thread that needs the session calls `open`.
std::shared_future<UploadSession> make_session(std::function<UploadSession()> open) {
  return std::async(std::launch::deferred, std::move(open));
}

class Uploader {
 public:
  Uploader(ApiClient& client, const std::string& name, const TransferObserver& observe,
           unsigned connection_count)
      : client_(client),
        name_(name),
        observe_(observe),
        requests_(client, connection_count,
                  [this](StoredSegment segment) { add_receipt(std::move(segment)); }) {}

  void upload_part(const Part& part, unsigned thread_count) {
    const PartRange range = get_part_range(part);
    std::shared_future<UploadSession> session;
    read_input_segments(part, {.thread_count = thread_count}, /*compress=*/true, [&](InputSegment segment) {
      // Not before the first valid segment, so that most invalid files do not even create the job.
      if (!session.valid()) session = begin_part(range, segment);
      parts_.back().checksum += segment.summary.checksum;
      requests_.submit_task([this, range, session, part_index = parts_.size() - 1,
                             segment = std::move(segment)](std::monostate&) mutable {
        // The content is freed now, not when the result is consumed.
        return store_segment(part_index, range, session.get(), std::exchange(segment, {}));
      });
    });
  }

  UploadSummary finish_upload(std::optional<std::uint64_t> expected_digest_share) {
    requests_.drain_results();
    if (expected_digest_share) require_input_digest(summary_.digest_share, *expected_digest_share);
    if (!parts_.empty()) client_.finish_parts(name_, summary_.job_id, parts_);
    return summary_;
  }

 private:
  struct StoredSegment {
    std::size_t part_index;
    std::size_t size;
    bool is_sent;
    SegmentReceipt receipt;  ///< Without a token if the whole part is stored.
  };

  /// The first part creates the job. Later ones begin on the thread of their first segment, if at all.
  std::shared_future<UploadSession> begin_part(const PartRange& range, const InputSegment& first_segment) {
    const bool is_first = parts_.empty();
    if (is_first) {
      first_session_ = client_.begin_upload(name_, range);
      summary_.job_id = first_session_.job_id;
    }
    parts_.push_back({.range = range});
    if (range.first_state == 0) summary_.digest_share += digest_shape(range.shape);
    if (is_first) return make_session([this] { return first_session_; });
    if (is_small_part(range, first_segment.summary.range.row_count, first_segment.content.size())) {
      return make_session([this, is_stored = overlaps_stored_part(range)] {
        return UploadSession{first_session_.job_id, is_stored, {}, first_session_.hash_key};
      });
    }
    return make_session([this, range] {
      UploadSession session = client_.begin_upload(name_, range);
      if (session.job_id != first_session_.job_id)
        throw JobNotFoundError(fmt::format("job {} was deleted during the upload", name_));
      return session;
    });
  }

  /// If so, finish_parts either finds equal rows or fails, and needs no receipt for either.
  bool overlaps_stored_part(const PartRange& range) {
    if (!stored_parts_) stored_parts_ = client_.list_parts(name_);
    const auto next =
        std::ranges::upper_bound(*stored_parts_, range.first_state, {}, &PartRange::get_end_state);
    return next != stored_parts_->end() && next->first_state < range.get_end_state();
  }

  /// Sends `segment` unless `session` shows that its rows are stored. Runs on the threads of `requests_`.
  StoredSegment store_segment(std::size_t part_index, const PartRange& part, const UploadSession& session,
                              const InputSegment& segment) const {
    const StateRange range = segment.summary.range;
    const std::size_t size = segment.content.size();
    if (session.is_stored || !session.receipts.empty()) {
      const ValidSegment valid = validate_input_segment(segment.content, part.shape, session.hash_key);
      if (session.is_stored)
        return {
            part_index, size, false, {range.first_state, range.get_end_state(), valid.digest, valid.hash}};
      for (const SegmentReceipt& receipt : session.receipts) {
        if (receipt.first_state == range.first_state && receipt.end_state == range.get_end_state() &&
            receipt.hash == valid.hash)
          return {part_index, size, false, receipt};
      }
    }
    return {part_index, size, true,
            client_.store_segment(name_, session.job_id, part, segment.summary.checksum, segment.content)};
  }

  void add_receipt(StoredSegment segment) {
    observe_(segment.receipt.end_state - segment.receipt.first_state);
    (segment.is_sent ? summary_.sent_bytes : summary_.skipped_bytes) += segment.size;
    summary_.digest_share += segment.receipt.digest;
    FinishedPart& part = parts_[segment.part_index];
    part.hash += segment.receipt.hash;
    if (!segment.receipt.token.empty()) part.receipts.push_back(std::move(segment.receipt));
  }

  ApiClient& client_;
  const std::string& name_;
  const TransferObserver& observe_;
  UploadSession first_session_;
  std::optional<std::vector<PartRange>> stored_parts_;
  UploadSummary summary_;
  std::vector<FinishedPart> parts_;
  RequestPipeline<StoredSegment> requests_;
};

bool covers_all_states(std::span<const Part> parts) {
  std::uint64_t row_count = 0;
  for (const Part& part : parts) row_count += part.range.row_count;
  return !parts.empty() && row_count == parts[0].shape.state_count;
}

}  // namespace

std::vector<Part> merge_with_uploaded_parts(ApiClient& client, const std::string& name,
                                            std::span<const Part> parts) {
  std::vector<Part> merged;
  // The node compares a whole input with that of a sealed job, however each is divided.
  for (const PartRange& uploaded :
       covers_all_states(parts) ? std::vector<PartRange>() : client.list_parts(name)) {
    const auto candidates = std::ranges::equal_range(parts, uploaded.first_state, {},
                                                     [](const Part& part) { return part.range.first_state; });
    if (std::ranges::count(candidates, uploaded, get_part_range) > 0) continue;
    merged.push_back({.path = fmt::format("an earlier upload to job {}", name),
                      .shape = uploaded.shape,
                      .range = {uploaded.first_state, uploaded.row_count}});
  }
  merged.insert(merged.end(), parts.begin(), parts.end());
  return merged;
}

UploadSummary upload_parts(ApiClient& client, const std::string& name, std::span<const Part> parts,
                           const UploadOptions& options, const TransferObserver& observe) {
  Uploader uploader(client, name, observe,
                    parts.size() < kManyPartsCount ? kUploadConnectionCount : kManyPartsConnectionCount);
  for (const Part& part : parts) uploader.upload_part(part, options.thread_count);
  return uploader.finish_upload(covers_all_states(parts) ? options.expected_input_digest : std::nullopt);
}

}  // namespace dfamin
