// What identifies a job's input: its shape, and the RowHash of its parts under a random key of the job.
#pragma once

#include "job/node_context.h"
#include "job/records/part_table.h"

namespace dfamin {

/// Returns the key of `job`. If a release before 0.5.0 created the job, the key is outside its record, and
/// the first call may create it. Throws JobNotFoundError.
RowHashKey load_hash_key(EtcdClient& etcd, const Job& job);

struct RowSums {
  std::uint64_t checksum = 0;
  std::uint64_t digest = 0;
  RowHash hash;

  RowSums& operator+=(const RowSums& other);
};

RowSums hash_stored_segment(SegmentStore& store, const SegmentRef& segment, const Shape& shape,
                            const RowHashKey& key, DigestFormula formula);

/// Sets `hash` and `digest` of `part` to `sums`, also in etcd. Throws CorruptDataError for another checksum.
void save_part_hash(EtcdClient& etcd, const Job& job, const RowSums& sums, PartRecord& part);

/// Computes the missing `hash` and `digest` of `parts` from their stored rows, and saves them to etcd. Throws
/// InvalidInputError if one is missing and `job` has ended, which deletes those rows.
void hash_stored_parts(const NodeContext& node, const Job& job, std::span<PartRecord> parts);

/// Requires that `parts` cover all states and are hashed.
std::uint64_t sum_input_digest(std::span<const PartRecord> parts);

}  // namespace dfamin
