#include "job/transfer/upload_committer.h"

namespace dfamin {
namespace {

constexpr std::size_t kMaxLoadedTableCount = 64;
constexpr std::chrono::minutes kTableIdleTimeout{5};

Revision get_revision(const std::vector<KeyValue>& entries) {
  return entries.empty() ? 0 : entries[0].mod_revision;
}

}  // namespace

std::vector<UploadReply> UploadCommitter::commit_batch(std::span<const UploadRequest> requests) try {
  std::erase_if(tables_, [](const auto& entry) {
    return Clock::now() > entry.second.get_use_time() + kTableIdleTimeout;
  });
  std::vector<UploadReply> replies;
  do {
    replies.clear();
    WriteBudget budget;
    for (const UploadRequest& request : requests.first(load_tables(requests))) {
      if (budget.is_exhausted()) break;
      UploadTable* table = find_table(request);
      replies.push_back(table == nullptr
                            ? UploadReply()
                            : table->apply_action(request.action, options_.activity_interval, budget));
    }
    write_due_receipts(budget);
  } while (!commit_writes());
  for (std::size_t index = 0; index < replies.size(); ++index) {
    if (find_table(requests[index]) == nullptr) replies[index] = {UploadOutcome::kJobChanged};
  }
  return replies;
} catch (const std::exception&) {
  std::erase_if(tables_, [](const auto& entry) { return !entry.second.get_pending_writes().empty(); });
  throw;
}

std::size_t UploadCommitter::load_tables(std::span<const UploadRequest> requests) {
  for (;;) {
    std::set<std::string> names;
    std::size_t request_count = 0;
    for (; request_count < requests.size() && names.size() < kMaxLoadedTableCount; ++request_count) {
      const UploadRequest& request = requests[request_count];
      const auto table = tables_.find(request.job_name);
      if (table == tables_.end() || table->second.get_job().revision < request.job_revision)
        names.insert(request.job_name);
    }
    if (names.empty()) return request_count;
    options_.adopt_lost_keys({names.begin(), names.end()});
    Transaction reads;
    for (const std::string& name : names)
      std::ranges::move(UploadTable::make_reads(name), std::back_inserter(reads.on_success));
    const std::size_t reads_per_table = reads.on_success.size() / names.size();
    reads.on_success.push_back(make_get(kLatestUploadKey));
    const TransactionResult result = etcd_.commit_transaction(reads);
    const bool had_tables = !tables_.empty();
    if (!observe_commit(result.entries.back()) && had_tables) continue;
    std::span entries(result.entries);
    for (const std::string& name : names) {
      tables_.erase(name);
      if (!entries[0].empty()) tables_.try_emplace(name, etcd_, entries.first(reads_per_table));
      entries = entries.subspan(reads_per_table);
    }
    return request_count;
  }
}

void UploadCommitter::write_due_receipts(WriteBudget& budget) {
  const auto is_due = [&](const auto& entry) {
    const std::optional<Clock::time_point> arrival_time = entry.second.find_oldest_receipt_time();
    return arrival_time && Clock::now() >= *arrival_time + options_.receipt_delay;
  };
  // All are saved together, so that receipts alone cause one transaction per `receipt_delay`.
  if (std::ranges::none_of(tables_, is_due)) return;
  for (auto& [name, table] : tables_) table.write_receipts(budget);
}

bool UploadCommitter::commit_writes() {
  for (;;) {
    Transaction transaction{{options_.fence, compare_mod_revision(kLatestUploadKey, commit_revision_)},
                            {make_upload_marker()}};
    std::vector<std::string> names;
    for (const auto& [name, table] : tables_) {
      if (table.get_pending_writes().empty()) continue;
      const JobKeys keys(names.emplace_back(name));
      transaction.conditions.push_back(keys.compare_unchanged(table.get_job()));
      transaction.on_failure.push_back(make_get(keys.record));
      for (const auto& [key, write] : table.get_pending_writes()) transaction.on_success.push_back(write);
    }
    if (names.empty()) return true;
    transaction.on_failure.push_back(make_get(kLatestUploadKey));
    const TransactionResult result = etcd_.commit_transaction(transaction);
    if (result.succeeded) {
      commit_revision_ = result.revision;
      for (const std::string& name : names) tables_.at(name).clear_pending_writes();
      return true;
    }
    if (!observe_commit(result.entries.back())) return false;
    const std::size_t table_count = tables_.size();
    for (std::size_t index = 0; index < names.size(); ++index) {
      if (get_revision(result.entries[index]) != tables_.at(names[index]).get_job().revision)
        tables_.erase(names[index]);
    }
    if (tables_.size() == table_count) throw UnavailableError("the coordinator's term has ended");
  }
}

UploadTable* UploadCommitter::find_table(const UploadRequest& request) {
  const auto table = tables_.find(request.job_name);
  return table != tables_.end() && table->second.get_job().revision == request.job_revision ? &table->second
                                                                                            : nullptr;
}

bool UploadCommitter::observe_commit(const std::vector<KeyValue>& entries) {
  if (std::exchange(commit_revision_, get_revision(entries)) == commit_revision_) return true;
  tables_.clear();
  return false;
}

}  // namespace dfamin
