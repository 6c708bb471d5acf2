#include "job/worker/input_hashing.h"

#include "collective/collectives.h"
#include "job/transfer/input_identity.h"

namespace dfamin {
namespace {

struct SegmentTask {
  std::uint64_t part_index = 0;
  SegmentRef segment;
  RowHashKey key{};
  RowSums sums;
};

}  // namespace

void hash_input_parts(const NodeContext& node, const Job& job, SegmentStore& store,
                      Communicator& communicator) {
  if (job.record.specification.has_input_digest) return;
  std::vector<PartRecord> parts;
  if (communicator.get_rank() == 0) parts = read_part_records(node.etcd, job.name);
  std::erase_if(parts, std::mem_fn(&PartRecord::is_hashed));
  const RowHashKey key = parts.empty() ? RowHashKey{} : load_hash_key(node.etcd, job);
  Outbox<SegmentTask> outbox(communicator.get_rank_count());
  std::size_t task_count = 0;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    for (const DatasetSegment& segment : read_part_segments(store, {&parts[index], 1}))
      outbox[task_count++ % outbox.size()].push_back({index, segment.segment, key});
  }
  Buffer<SegmentTask> tasks = concatenate_messages(exchange_records(communicator, outbox).messages);
  for (SegmentTask& task : tasks)
    task.sums = hash_stored_segment(store, task.segment, job.record.specification.shape, task.key,
                                    job.record.digest_formula);
  std::vector<RowSums> sums(parts.size());
  for (const SegmentTask& task : gather_records<SegmentTask>(communicator, tasks))
    sums.at(task.part_index) += task.sums;
  for (std::size_t index = 0; index < parts.size(); ++index)
    save_part_hash(node.etcd, job, sums[index], parts[index]);
}

}  // namespace dfamin
