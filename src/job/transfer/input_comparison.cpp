#include "job/transfer/input_comparison.h"

#include <fmt/core.h>

#include "api/input_check.h"
#include "api/job_service.h"
#include "automaton/digest.h"
#include "job/records/input_marks.h"
#include "job/records/job_table.h"
#include "job/records/symbol_store.h"
#include "job/transfer/input_identity.h"
#include "job/transfer/unreadable_parts.h"

namespace dfamin {
namespace {

[[noreturn]] void refuse_input(const NodeContext& node, const Job& job, std::string_view difference,
                               DigestAmbiguity ambiguity = DigestAmbiguity::kNone) {
  // A sealed job takes a whole input however it is divided.
  if (job.record.state == JobState::kUploading &&
      read_job(node.etcd, job.name, job.id).revision != job.revision)
    throw JobChangedError();
  const std::string reason = describe_different_input(job.name, difference);
  write_refusal(node.etcd, job, {/*is_different_input=*/true, reason}, ambiguity);
  throw JobConflictError(reason);
}

[[noreturn]] void refuse_rows(const NodeContext& node, const Job& job, std::string_view difference,
                              bool may_have_equal_digest) {
  refuse_input(node, job, difference,
               may_have_equal_digest ? DigestAmbiguity::kCollision : DigestAmbiguity::kNone);
}

/// As read_neighboring_parts, but with the `members` of the parts, unless lacks_members. Updates the
/// `symbol_hash` of an uploading `job`, and compares its parts with `result_digest`.
NeighboringParts find_neighboring_parts(const UploadContext& context, Job& job,
                                        const std::vector<PartRange>& ranges,
                                        std::optional<std::uint64_t> result_digest = {}) {
  NeighboringParts parts;
  if (job.record.state == JobState::kUploading) {
    UploadReply reply = context.coordinator.run_action(job, FindParts{ranges});
    job.symbol_hash = reply.symbol_hash;
    parts = std::move(reply.parts);
    if (result_digest && !reply.result_digest.empty() &&
        reply.result_digest != format_digest(*result_digest)) {
      refuse_input(context.node, job,
                   fmt::format("the .dfz parts belong to different results, {} and {}", reply.result_digest,
                               format_digest(*result_digest)));
    }
  } else if (!ranges.empty()) {
    parts = read_neighboring_parts(context.node.etcd, job.name, ranges);
  }
  if (parts.records.empty()) return parts;
  const auto store = context.stores.open_store(job, Retention::kResult);
  if (job.record.state == JobState::kUploading) {
    read_available_members(*store, parts.records);
  } else {
    read_members(*store, parts.records);
  }
  return parts;
}

/// Returns why `part` cannot be in one input with `stored`, or an empty string.
std::string find_contradiction(const PartRange& stored, const PartRange& part) try {
  validate_new_part(part, &stored, "uploaded");
  return {};
} catch (const InvalidInputError& error) {
  return error.what();
}

std::string describe_overlap(const PartRange& stored, const PartRange& part) {
  return fmt::format("the parts are divided differently: {}", find_contradiction(stored, part));
}

void require_equal_header(const NodeContext& node, const Job& job, const std::optional<PartRange>& stored,
                          const PartRange& part) {
  if (stored && !stored->has_shape_of(part)) refuse_input(node, job, find_contradiction(*stored, part));
}

bool has_member(const PartRecord& record, const PartRange& range) {
  return std::ranges::count(split_into_members({&record, 1}), range, &PartRecord::range) > 0;
}

std::string describe_different_content(const PartRange& range) {
  if (range.is_shard()) return fmt::format("the file with shard_index {} has other bytes", range.first_state);
  return fmt::format("states {} to {} have other rows", range.first_state, range.get_end_state() - 1);
}

/// Returns a part that the input of a sealed job could have.
PartRange get_sealed_range(const JobSpecification& job) {
  return job.has_shards() ? make_shard_range(job.shards.shape, 0)
                          : PartRange{job.shape, 0, job.shape.state_count};
}

/// The two may be divided differently.
void compare_whole_input(const NodeContext& node, const Job& job, const PartList& parts,
                         std::optional<std::uint64_t> digest) {
  std::vector<PartRecord> records = read_covering_parts(node.etcd, job);
  require_equal_header(node, job, records[0].range, parts[0]->range);
  hash_stored_parts(node, job, records);
  PartRecord total;
  for (const PartRecord& record : records) {
    total.hash += record.hash;
    total.digest += record.digest;
  }
  RowHash hash;
  for (const FinishedPart* part : parts) hash += part->hash;
  if (hash == total.hash) return;
  refuse_rows(node, job, describe_different_content({.row_count = records.back().range.get_end_state()}),
              digest == total.digest);
}

/// Whether `part` takes the place of `record`, which it overlaps, if they have the same rows.
bool is_replacement(const UploadContext& context, const Job& job, const FinishedPart& part,
                    const PartRecord& record) {
  const bool is_sent = !part.receipts.empty();
  if (job.record.state != JobState::kUploading || (!is_sent && !lacks_members(record)) ||
      find_unreadable_parts(*context.stores.open_store(job, Retention::kInput), {&record, 1}).empty())
    return false;
  if (is_sent && part.range == record.range) return true;
  throw JobRefusedError(fmt::format(
      "states {} to {} are unreadable, and were uploaded together; upload all their files with one command",
      record.range.first_state, record.range.get_end_state() - 1));
}

/// Compares parts, in ascending order, with the stored ones of the same ranges.
class PartComparison {
 public:
  PartComparison(const NodeContext& node, const Job& job) : node_(node), job_(job) {}

  void add_new_part(const FinishedPart& part) {
    digest_ += part.digest_share;
    for (const SegmentReceipt& receipt : part.receipts) digest_ += receipt.digest;
  }

  /// `record` overlaps `part`.
  void add_stored_part(const FinishedPart& part, PartRecord& record) {
    PartRecord uploaded{.range = part.range, .hash = part.hash};
    if (!lacks_members(record)) uploaded.members = part.members;
    if (part.range == record.range) hash_stored_parts(node_, job_, {&record, 1});
    const std::vector<PartRecord> stored_members = split_into_members({&record, 1});
    for (const PartRecord& member : split_into_members({&uploaded, 1})) {
      const auto stored = std::ranges::find(stored_members, member.range, &PartRecord::range);
      if (stored == stored_members.end() || !stored->is_hashed) reject_overlap(part, record);
      if (stored->hash != member.hash && difference_.empty())
        difference_ = describe_different_content(member.range);
    }
    uncompared_row_count_ -= part.range.row_count;
    if (std::exchange(last_range_, record.range) == record.range) return;
    uncompared_row_count_ += record.range.row_count;
    digest_ += record.digest;
  }

  void require_equal_rows(std::optional<std::uint64_t> digest) const {
    if (difference_.empty()) return;
    // A member of a group has no digest of its own.
    const bool has_weak_digest =
        job_.record.digest_formula == DigestFormula::kSeeded && has_weak_seed(last_range_.shape.symbol_count);
    refuse_rows(node_, job_, difference_,
                digest && uncompared_row_count_ == 0 ? digest == digest_ : has_weak_digest);
  }

 private:
  [[noreturn]] void reject_overlap(const FinishedPart& part, const PartRecord& record) const {
    const std::string overlap = describe_overlap(record.range, part.range);
    if (part.members.size() > 1) throw JobConflictError(describe_different_input(job_.name, overlap));
    refuse_input(node_, job_, overlap);
  }

  const NodeContext& node_;
  const Job& job_;
  std::string difference_;
  PartRange last_range_;                    ///< Of the last record.
  std::uint64_t digest_ = 0;                ///< Of the records and the new parts.
  std::uint64_t uncompared_row_count_ = 0;  ///< Of the records.
};

}  // namespace

PartCheckResult check_part_headers(const UploadContext& context, Job job, const PartCheck& check) {
  const NodeContext& node = context.node;
  const bool is_sealed = job.record.state != JobState::kUploading;
  NeighboringParts stored =
      is_sealed ? NeighboringParts() : find_neighboring_parts(context, job, check.parts);
  PartCheckResult result{.job_id = job.id,
                         .is_sealed = is_sealed,
                         .part_count = stored.total_count,
                         .symbol_hash = job.symbol_hash,
                         .has_unknown_symbols = !job.record.records_symbol_names && job.symbol_hash.empty()};
  try {
    if (result.is_sealed) {
      if (!check.parts.empty())
        require_equal_header(node, job, get_sealed_range(job.record.specification), check.parts[0]);
      result.is_stored.resize(check.parts.size(), true);
    } else if (!check.parts.empty()) {
      require_equal_header(node, job, stored.first_part, check.parts[0]);
      const auto store = context.stores.open_store(job, Retention::kInput);
      const std::set<StateNumber> unreadable_parts = find_unreadable_parts(*store, stored.records);
      for (const PartRecord& record : stored.records) {
        if (unreadable_parts.contains(record.range.first_state))
          result.unreadable_parts.push_back(record.range);
      }
      result.has_unreadable_symbols =
          probe_symbols(node.etcd, *store, job, job.symbol_hash) != Readability::kReadable;
      for (const PartRange& part : check.parts) {
        const PartRecord* record = part.row_count > 0 ? stored.find_overlap(part) : nullptr;
        if (record != nullptr && !lacks_members(*record) && !has_member(*record, part))
          refuse_input(node, job, describe_overlap(record->range, part));
        result.is_stored.push_back(record != nullptr &&
                                   !unreadable_parts.contains(record->range.first_state));
      }
    }
  } catch (const JobConflictError& error) {
    result.conflict = error.what();
  }
  return result;
}

NewParts select_new_parts(const UploadContext& context, Job& job, const PartList& parts,
                          const FinishOptions& options) {
  const NodeContext& node = context.node;
  NewParts selected;
  if (parts.empty()) find_neighboring_parts(context, job, {});
  if (job.record.state != JobState::kUploading && is_whole_input(parts) && !parts[0]->range.is_shard()) {
    compare_whole_input(node, job, parts, options.digest);
    return selected;
  }
  PartComparison comparison(node, job);
  for (std::size_t first = 0; first < parts.size(); first += kMaxCheckedPartCount) {
    const auto batch = std::span(parts).subspan(first, std::min(kMaxCheckedPartCount, parts.size() - first));
    std::vector<PartRange> ranges(batch.size());
    std::ranges::transform(batch, ranges.begin(), &FinishedPart::range);
    NeighboringParts stored = find_neighboring_parts(context, job, ranges, options.result_digest);
    require_equal_header(node, job, stored.first_part, ranges[0]);
    for (std::size_t index = 0; index < batch.size(); ++index) {
      if (PartRecord* record = stored.find_overlap(ranges[index])) {
        if (is_replacement(context, job, *batch[index], *record))
          selected.replacements.push_back(batch[index]);
        comparison.add_stored_part(*batch[index], *record);
      } else {
        comparison.add_new_part(*selected.parts.emplace_back(batch[index]));
      }
    }
    selected.stored_count = stored.total_count;
  }
  comparison.require_equal_rows(options.digest);
  return selected;
}

bool check_symbol_names(const NodeContext& node, const Job& job, const PartList& parts, bool has_new_parts,
                        const FinishOptions& options) {
  if (options.symbol_hash == job.symbol_hash) return false;
  // A whole input states that it has no other names than its own. Not so if the job's ID identifies the
  // input, or if the job's release stored no names.
  const bool is_exact =
      is_whole_input(parts) && !job.record.requires_job_id && job.record.records_symbol_names;
  if (options.symbol_hash.empty()) {
    // Names that came with some of the parts may have come after this very upload.
    const bool expects_no_names = options.submission && options.submission->symbol_hash.value_or("").empty();
    if (!is_exact || !(expects_no_names || read_symbol_origin(node.etcd, job).is_whole_input)) return false;
  } else if (job.symbol_hash.empty()) {
    const bool is_uploading = job.record.state == JobState::kUploading;
    if (!job.record.records_symbol_names || (is_uploading && (has_new_parts || !is_exact))) return true;
  }
  refuse_input(
      node, job,
      job.symbol_hash.empty() ? "it has no symbol names or tables" : "it has other symbol names or tables",
      DigestAmbiguity::kTables);
}

bool is_whole_input(const PartList& parts) {
  std::uint64_t row_count = 0;
  for (const FinishedPart* part : parts) row_count += part->range.row_count;
  return !parts.empty() && row_count == parts[0]->range.shape.state_count;
}

}  // namespace dfamin
