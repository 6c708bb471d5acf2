#include "client/upload.h"

#include <fmt/core.h>

#include <algorithm>
#include <future>

#include "api/part_ranges.h"
#include "automaton/digest.h"
#include "base/machine.h"
#include "client/resend_policy.h"
#include "client/upload_check.h"
#include "rows/dispatch.h"

namespace dfamin {
namespace {

/// A part of this compressed size costs less than the requests for it, so it joins its neighbors.
constexpr std::size_t kMaxSmallPartBytes = 256 << 10;

SegmentReceipt make_tokenless_receipt(const ValidSegment& segment) {
  const StateRange range = segment.summary.range;
  return {range.first_state, range.get_end_state(), segment.digest, segment.hash};
}

class Uploader {
 public:
  Uploader(ApiClient& client, const std::string& name, UploadCheck& check, const UploadOptions& options,
           PieceVersion piece_version, const TransferObserver& observe)
      : client_(client),
        name_(name),
        check_(check),
        options_(options),
        piece_version_(piece_version),
        observe_(observe),
        requests_(client, kUploadConnectionCount,
                  [this](StoredSegment segment) { add_receipt(std::move(segment)); }) {}

  void upload_part(const Part& part, unsigned thread_count) {
    const PartRange range = get_part_range(part);
    ReadOptions options{
        .thread_count = thread_count, .piece_version = piece_version_, .check_labels = options_.check_labels};
    if (options_.check_new_labels && !check_.is_stored(range))
      options.check_labels = options_.check_new_labels;
    options.sort_memory_bytes = std::min(options.sort_memory_bytes, sort_memory_limit_);
    get_row_operations(part.shape).read_input_segments(part, options, [&](InputSegment segment) {
      // The first part travels alone, unless it has to replace a group.
      const bool may_join_group = session_.valid() || check_.is_replacement_boundary(range.first_state);
      if (may_join_group && segment.summary.range == part.range &&
          segment.content.size() <= kMaxSmallPartBytes)
        return add_small_part(range, segment);
      // Not before the first valid segment, so that most invalid files do not even create the job.
      if (segment.summary.range.first_state == range.first_state) {
        flush_group();
        begin_part({.range = range});
      }
      submit_segment(std::move(segment));
    });
  }

  UploadSummary finish_upload(std::span<const Part> parts) {
    summary_.is_whole_input = covers_all_states(parts);
    flush_group();
    requests_.drain_results();
    // An empty part has no segment, but brings its names and tables.
    if (parts_.empty() && !options_.symbols.hash.empty()) begin_part({.range = get_part_range(parts[0])});
    if (parts_.empty()) return summary_;
    const std::uint64_t rows_digest = summary_.digest_share;
    const Shape& shape = parts_[0].range.shape;
    if (parts_[0].range.first_state == 0 && parts_[0].range.row_count > 0)
      summary_.digest_share += digest_shape(shape);
    commit_upload(client_, name_, check_.get_result(), options_, summary_, rows_digest, parts_,
                  explain_digest_formula(digest_formula_, shape.symbol_count));
    return summary_;
  }

  bool has_begun() const { return !parts_.empty(); }

 private:
  struct StoredSegment {
    std::size_t part_index;
    std::size_t size;
    bool is_sent;
    SegmentReceipt receipt;  ///< Without a token if the whole part is stored.
  };

  /// The first part creates the job. A later one begins on the thread that sends its first segment.
  void begin_session(const PartRange& range) {
    const bool is_first = !session_.valid();
    if (is_first) summary_.job_id = check_.get_result().job_id;
    session_ = std::async(std::launch::deferred, [this, range, job_id = summary_.job_id] {
      return client_.begin_upload(name_, range, job_id);
    });
    if (is_first) {
      const UploadSession& session = session_.get();
      hash_key_ = session.hash_key;
      digest_formula_ = session.digest_formula;
      options_.observe_job_id(session.job_id);
      if (std::exchange(summary_.job_id, session.job_id) == 0) check_.check_job(session.job_id);
    }
  }

  void begin_part(FinishedPart part) {
    begin_session(part.range);
    if (!check_.is_stored(part.range))
      validate_part_count(name_, check_.get_result().part_count + ++new_part_count_);
    parts_.push_back(std::move(part));
  }

  /// `segment` belongs to the last part that was begun.
  void submit_segment(InputSegment segment) {
    parts_.back().checksum += segment.summary.checksum;
    requests_.submit_task([this, range = parts_.back().range, session = session_,
                           is_stored = parts_.back().members.empty() && check_.is_stored(parts_.back().range),
                           part_index = parts_.size() - 1,
                           segment = std::move(segment)](std::monostate&) mutable {
      // The content is freed now, not when the result is consumed.
      return store_segment(part_index, range, session.get(), is_stored || session.get().is_stored,
                           std::exchange(segment, {}));
    });
  }

  void add_small_part(const PartRange& range, const InputSegment& segment) {
    if (!session_.valid()) begin_session(range);
    const ValidSegment valid =
        get_row_operations(range.shape)
            .validate_input_segment(segment.content, range.shape, hash_key_, digest_formula_);
    const bool is_stored = check_.is_stored(range);
    if (is_stored || range.first_state != group_.range.get_end_state() || group_builder_.is_full() ||
        group_.members.size() == kMaxMemberCount || check_.is_replacement_boundary(range.first_state))
      flush_group();
    if (is_stored) {
      parts_.push_back({.range = range});
      return add_receipt({parts_.size() - 1, segment.content.size(), false, make_tokenless_receipt(valid)});
    }
    if (group_.members.empty()) group_.range = {range.shape, range.first_state};
    group_.range.row_count += range.row_count;
    group_.checksum += segment.summary.checksum;
    group_.members.push_back({range.row_count, valid.hash});
    for (const Piece& piece : parse_segment({.bytes = segment.content}))
      group_builder_.add_piece(piece.first_state, piece.row_count, piece.encoded.bytes);
  }

  /// Uploads the collected small parts as one part of one segment.
  void flush_group() {
    if (group_.members.empty()) return;
    const SegmentSummary summary{.range = {group_.range.first_state, group_.range.row_count},
                                 .checksum = std::exchange(group_.checksum, 0)};
    begin_part(std::exchange(group_, {}));
    submit_segment({summary, group_builder_.take_segment()});
  }

  /// Sends `segment` unless `session` shows that its rows are stored. Runs on the threads of `requests_`.
  StoredSegment store_segment(std::size_t part_index, const PartRange& part, const UploadSession& session,
                              bool is_stored, const InputSegment& segment) const {
    const StateRange range = segment.summary.range;
    const std::size_t size = segment.content.size();
    if (is_stored || !session.receipts.empty()) {
      const ValidSegment valid =
          get_row_operations(part.shape)
              .validate_input_segment(segment.content, part.shape, session.hash_key, session.digest_formula);
      if (is_stored) return {part_index, size, false, make_tokenless_receipt(valid)};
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
  UploadCheck& check_;
  const UploadOptions& options_;
  PieceVersion piece_version_;
  const TransferObserver& observe_;
  /// The rest of the memory is for a node on the same machine.
  const std::size_t sort_memory_limit_ = get_available_memory_bytes() / 4;
  RowHashKey hash_key_{};
  DigestFormula digest_formula_ = DigestFormula::kCurrent;
  std::shared_future<UploadSession> session_;  ///< Of the last part that was begun.
  FinishedPart group_;                         ///< The small parts that are not sent yet.
  SegmentBuilder group_builder_;
  std::size_t new_part_count_ = 0;
  UploadSummary summary_;
  std::vector<FinishedPart> parts_;
  RequestPipeline<StoredSegment> requests_;
};

}  // namespace

bool covers_all_states(std::span<const Part> parts) {
  std::uint64_t row_count = 0;
  for (const Part& part : parts) row_count += part.range.row_count;
  return !parts.empty() && row_count == parts[0].shape.state_count;
}

void validate_joint_coverage(ApiClient& client, const std::string& name, std::span<const Part> parts) {
  std::vector<Part> merged;
  // The node compares a whole input with that of a sealed job, however each is divided.
  for (const PartRange& uploaded :
       covers_all_states(parts) ? std::vector<PartRange>() : client.list_parts(name)) {
    if (uploaded.is_shard()) return;
    const auto next = std::ranges::partition_point(
        parts, [&](const Part& part) { return part.range.first_state < uploaded.first_state; });
    // Empty parts may precede it.
    const auto found =
        std::find_if(next, parts.end(), [](const Part& part) { return part.range.row_count > 0; });
    if (found != parts.end() && get_part_range(*found) == uploaded) continue;
    merged.push_back({.path = fmt::format("an earlier upload to job {}", name),
                      .shape = uploaded.shape,
                      .range = {uploaded.first_state, uploaded.row_count}});
  }
  merged.insert(merged.end(), parts.begin(), parts.end());
  try {
    validate_parts(merged);
  } catch (const InvalidInputError&) {
    return;
  }
  validate_coverage(merged);
}

void commit_upload(ApiClient& client, const std::string& name, const PartCheckResult& job,
                   const UploadOptions& options, const UploadSummary& summary, std::uint64_t rows_digest,
                   const std::vector<FinishedPart>& parts, std::string_view digest_remedy) {
  // A sealed job takes no parts, and has to learn whether these are its own.
  if (summary.is_whole_input && options.expected.digest && !job.is_sealed)
    require_input_digest(summary.digest_share, *options.expected.digest, digest_remedy);
  FinishOptions finish{summary.job_id, rows_digest, options.symbols.hash};
  finish.result_digest = options.result_digest;
  finish.is_current_client = true;
  if (options.identify_submission) finish.submission = options.identify_submission(summary);
  const bool replaces_symbols = job.has_unreadable_symbols && finish.symbol_hash == job.symbol_hash;
  if (!finish.symbol_hash.empty() && (job.symbol_hash.empty() || replaces_symbols))
    client.store_symbols(name, summary.job_id, options.symbols);
  // A full digest stands for the names and tables that the command omits.
  if (finish.submission && finish.symbol_hash.empty())
    finish.symbol_hash = finish.submission->symbol_hash.value_or("");
  client.finish_parts(name, finish, parts);
}

UploadSummary upload_parts(ApiClient& client, const std::string& name, std::span<const Part> parts,
                           const UploadOptions& options, const TransferObserver& observe) {
  std::vector<CheckedFile> files;
  for (const Part& part : parts) files.push_back({part.path, get_part_range(part)});
  UploadCheck check(client, name, std::move(files));
  check.find_and_check_job(options.expected.job_id, options.observe_job_id);
  const PartCheckResult job = check.get_result();
  options.check_job(job);
  std::vector<PartRange> new_runs;
  for (const Part& part : parts) {
    if (!check.is_stored(get_part_range(part))) append_to_runs(new_runs, get_part_range(part));
  }
  validate_part_count(name, check.get_result().part_count + new_runs.size());
  for (ResendPolicy resend_policy;;) {
    Uploader uploader(client, name, check, options, job.piece_version, observe);
    try {
      for (const Part& part : parts) uploader.upload_part(part, options.thread_count);
      return uploader.finish_upload(parts);
    } catch (const JobConflictError&) {
      // Another client may have finished some members of a group, with the same rows.
      if (!uploader.has_begun() || !check.check_job(check.get_result().job_id)) throw;
    } catch (const HttpError& error) {
      if (!resend_policy.prepare_resend(error, check)) throw;
    }
  }
}

}  // namespace dfamin
