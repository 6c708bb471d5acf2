#include "client/shard_upload.h"

#include <fmt/core.h>

#include "client/resend_policy.h"
#include "client/upload_check.h"
#include "shardfile/keyed_hash.h"
#include "shardfile/shard_segments.h"

namespace dfamin {
namespace {

class ShardUploader {
 public:
  ShardUploader(ApiClient& client, const std::string& name, UploadCheck& check, const UploadOptions& options,
                const TransferObserver& observe)
      : client_(client),
        name_(name),
        check_(check),
        options_(options),
        observe_(observe),
        summary_{.job_id = check.get_result().job_id},
        requests_(client, kUploadConnectionCount,
                  [this](StoredSegment segment) { add_receipt(std::move(segment)); }) {}

  void upload_file(const ShardFile& shard) {
    const PartRange range = make_shard_range(shard.header.shape, shard.header.shard_index);
    const auto session =
        std::make_shared<const UploadSession>(client_.begin_upload(name_, range, summary_.job_id));
    if (std::exchange(summary_.job_id, session->job_id) == 0)
      check_.find_and_check_job(session->job_id, options_.observe_job_id);
    const std::size_t part_index = parts_.size();
    parts_.push_back({range});
    std::function<void(ShardSegment)> submit_segment = [&](ShardSegment segment) {
      requests_.submit_task([=, this, segment = std::move(segment)](std::monostate&) mutable {
        return store_segment(part_index, range, *session, std::exchange(segment, {}));
      });
    };
    if (session->is_stored || check_.is_stored(range)) submit_segment = nullptr;
    const ShardSums sums =
        read_shard_segments(shard, session->hash_key, options_.thread_count, submit_segment);
    if (!submit_segment) observe_(shard.header.match_count + shard.header.transition_count);
    FinishedPart& part = parts_.back();
    part.checksum = sums.checksum;
    part.hash = sums.hash;
    part.ids = sums.ids;
    summary_.digest_share += part.digest_share = sums.digest_share;
  }

  UploadSummary finish_upload() {
    requests_.drain_results();
    summary_.is_whole_input = parts_.size() == parts_[0].range.shard_shape.shard_count;
    commit_upload(client_, name_, check_.get_result(), options_, summary_, summary_.digest_share, parts_);
    return summary_;
  }

 private:
  struct StoredSegment {
    std::size_t part_index;
    std::uint64_t record_count;
    std::size_t size;
    bool is_sent;
    SegmentReceipt receipt;  ///< Without a token if the job is sealed.
  };

  /// Sends `segment` unless `session` shows that it is stored. Runs on the threads of `requests_`.
  StoredSegment store_segment(std::size_t part_index, const PartRange& range, const UploadSession& session,
                              const ShardSegment& segment) const {
    StoredSegment stored{part_index, segment.record_count, segment.content.size()};
    const RowHash hash = compute_keyed_hash(session.hash_key, segment.content);
    const auto saved = std::ranges::find(session.receipts, hash, &SegmentReceipt::hash);
    stored.is_sent = saved == session.receipts.end();
    stored.receipt =
        stored.is_sent ? client_.store_segment(name_, session.job_id, range, 0, segment.content) : *saved;
    return stored;
  }

  void add_receipt(StoredSegment segment) {
    observe_(segment.record_count);
    (segment.is_sent ? summary_.sent_bytes : summary_.skipped_bytes) += segment.size;
    if (!segment.receipt.token.empty())
      parts_[segment.part_index].receipts.push_back(std::move(segment.receipt));
  }

  ApiClient& client_;
  const std::string& name_;
  UploadCheck& check_;
  const UploadOptions& options_;
  const TransferObserver& observe_;
  UploadSummary summary_;
  std::vector<FinishedPart> parts_;
  RequestPipeline<StoredSegment> requests_;
};

}  // namespace

UploadSummary upload_shards(ApiClient& client, const std::string& name, std::span<const ShardFile> shards,
                            const UploadOptions& options, const TransferObserver& observe) {
  // Only the nodes of the cluster's release answer, and those of 0.4.0 would call the request malformed.
  if (client.check_parts(name, options.expected.job_id, {}).piece_version == PieceVersion::kLegacy) {
    throw JobRefusedError(fmt::format(
        "{}: the cluster takes shard files only from release 0.5.0 on; finish its upgrade", shards[0].path));
  }
  std::vector<CheckedFile> files;
  for (const ShardFile& shard : shards)
    files.push_back({shard.path, make_shard_range(shard.header.shape, shard.header.shard_index)});
  UploadCheck check(client, name, std::move(files));
  check.find_and_check_job(options.expected.job_id, options.observe_job_id);
  options.check_job(check.get_result());
  for (ResendPolicy resend_policy;;) {
    ShardUploader uploader(client, name, check, options, observe);
    try {
      for (const ShardFile& shard : shards) uploader.upload_file(shard);
      return uploader.finish_upload();
    } catch (const HttpError& error) {
      if (!resend_policy.prepare_resend(error, check)) throw;
    }
  }
}

}  // namespace dfamin
