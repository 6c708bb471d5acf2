#include "job/transfer/receipt_log.h"

#include "base/clock.h"
#include "job/records/job_table.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

/// With an uploader on every node, etcd gets 40 batches a second.
constexpr auto kBatchDelayPerNode = 25ms;
/// Keeps a record within the size that paged_read.cpp assumes.
constexpr std::size_t kMaxBatchSize = 48;

}  // namespace

ReceiptLog::ReceiptLog(const NodeContext& node)
    : node_(node), task_("saving upload receipts", 250ms, [this] { save_due_batches(); }) {}

void ReceiptLog::add_receipt(const Job& job, const PartRange& part, SegmentReceipt receipt) {
  const auto due_time = Clock::now() + kBatchDelayPerNode * std::ssize(node_.membership.get_view()->nodes);
  const std::lock_guard lock(mutex_);
  auto batch = std::ranges::find_if(batches_, [&](const Batch& other) {
    return other.job.id == job.id && other.part == part && other.receipts.size() < kMaxBatchSize;
  });
  if (batch == batches_.end()) batch = batches_.insert(batch, {job, part, due_time});
  batch->receipts.push_back(std::move(receipt));
}

std::vector<SegmentReceipt> ReceiptLog::collect_receipts(JobId job_id, const PartRange& part) {
  std::vector<SegmentReceipt> receipts;
  const std::lock_guard lock(mutex_);
  for (const Batch& batch : batches_) {
    if (batch.job.id == job_id && batch.part == part)
      std::ranges::copy(batch.receipts, std::back_inserter(receipts));
  }
  return receipts;
}

std::optional<ReceiptLog::Batch> ReceiptLog::take_due_batch() {
  const std::lock_guard lock(mutex_);
  if (batches_.empty() || batches_.front().due_time > Clock::now()) return std::nullopt;
  Batch batch = std::move(batches_.front());
  batches_.erase(batches_.begin());
  return batch;
}

void ReceiptLog::save_due_batches() {
  while (const std::optional<Batch> batch = take_due_batch()) {
    const JobKeys keys(batch->job.name);

    const std::string key =
        keys.get_receipt_prefix(batch->part.first_state) + std::to_string(batch->receipts[0].first_state);
    node_.etcd.commit_transaction(
        {{keys.compare_unchanged(batch->job),
          compare_create_revision(keys.get_part_key(batch->part.get_end_state()), 0)},
         {make_put(key, encode_record({{"part", batch->part}, {"receipts", batch->receipts}})),
          keys.make_activity_update()}});
  }
}

}  // namespace dfamin
