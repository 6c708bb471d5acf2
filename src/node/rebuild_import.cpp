#include "node/rebuild_import.h"

#include <fmt/core.h>

#include <cstring>

#include "cluster/membership/records.h"
#include "cluster/membership/stored_cluster_keys.h"
#include "job/publication/stored_job_keys.h"

namespace dfamin {
namespace {

std::map<std::string, std::string> make_cluster_entries(const RebuiltRecords& records,
                                                        const std::string& version) {
  std::map<std::string, std::string> entries = records.cluster_record.entries;
  // The majority that an upgrade waits for may be gone.
  if (const std::string stored_version = std::exchange(entries[kVersionKey], version);
      strverscmp(stored_version.c_str(), version.c_str()) > 0) {
    throw RebuildRefusedError(
        fmt::format("the cluster has version {}, but this node has {}", stored_version, version));
  }
  if (records.dropped_members.empty()) return entries;
  RetirementRecord retirement;
  if (entries.contains(kRetirementKey)) retirement = nlohmann::json::parse(entries.at(kRetirementKey));
  retirement.retired_nodes.insert(records.dropped_members.begin(), records.dropped_members.end());
  entries[kRetirementKey] = nlohmann::json(retirement).dump();
  return entries;
}

/// No client uses the new etcd yet, so the writes need not be atomic, and fill few transactions.
class BatchWriter {
 public:
  explicit BatchWriter(EtcdClient& etcd) : etcd_(etcd) {}

  void add_writes(std::vector<Operation> writes) {
    for (Operation& write : writes) {
      const std::size_t size = write.key.size() + write.value.size();
      if (batch_.on_success.size() == kMaxTransactionOperations ||
          batch_size_ + size > kMaxTransactionBytes / 2)
        commit_batch();
      batch_size_ += size;
      batch_.on_success.push_back(std::move(write));
    }
  }

  void commit_batch() {
    etcd_.commit_transaction(std::exchange(batch_, {}));
    batch_size_ = 0;
  }

 private:
  EtcdClient& etcd_;
  Transaction batch_;
  std::size_t batch_size_ = 0;
};

}  // namespace

void import_records(EtcdClient& etcd, const RebuiltRecords& records, const std::string& version) {
  BatchWriter writer(etcd);
  for (const auto& [key, value] : make_cluster_entries(records, version))
    writer.add_writes({make_put(key, value)});
  writer.add_writes(make_member_operations(records.members));
  if (!records.placement.versions.empty()) writer.add_writes({make_placement_operation(records.placement)});
  for (const StoredJob& job : records.jobs) {
    for (std::vector<Operation>& writes : make_import_operations(job)) writer.add_writes(std::move(writes));
  }
  writer.add_writes({make_change_marker()});
  writer.commit_batch();
}

}  // namespace dfamin
