#include "refine/certificate/block_records.h"

#include "net/wire_fields.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// The records are read only once, so they get this fraction of the memory.
constexpr std::uint64_t kMemoryDivisor = 64;

/// An encoded run starts with its first block, and the offset of its last.
BlockRange read_block_range(ByteReader& reader) {
  const StateId first_block = to_id(read_varint(reader));
  return {first_block, to_id(first_block + read_varint(reader) + 1)};
}

}  // namespace

BlockRecords::BlockRecords(const RankMemory& memory)
    : free_bytes_(memory.budget_bytes / kMemoryDivisor),
      scratch_writer_(memory.scratch_space, "certificate") {}

void BlockRecords::keep_run(ByteSpan encoded) {
  ByteReader reader(encoded);
  Run run{read_block_range(reader)};
  if (encoded.size() > free_bytes_) run.spilled = scratch_writer_.append_record(encoded);
  if (!run.spilled) {
    run.encoded = Bytes(encoded);
    free_bytes_ -= std::min<std::uint64_t>(free_bytes_, encoded.size());
  }
  runs_.push_back(std::move(run));
}

void BlockRecords::add_run(RecordColumn column, StateId first_block, std::span<const KeyedValue> values) {
  Bytes encoded;
  append_varint(encoded, first_block);
  append_varint(encoded, values.back().key);
  append_run(encoded, column, values);
  keep_run(encoded);
}

void BlockRecords::export_new_runs(RunVisitor visit) {
  for (Bytes storage; exported_count_ < runs_.size(); ++exported_count_)
    visit(runs_[exported_count_].read_bytes(storage));
}

void BlockRecords::import_run(ByteSpan encoded) {
  keep_run(encoded);
  ++exported_count_;
}

void BlockRecords::drain_records(BlockRange blocks, std::uint32_t last_round, Visitor visit) {
  for (const Run& run : runs_) {
    if (run.blocks.first >= blocks.end) continue;
    Bytes storage;
    ByteReader reader(run.read_bytes(storage));
    read_block_range(reader);
    const RecordRun records = read_run(reader);
    if (records.column.round > last_round) continue;
    const Buffer<KeyedValue> values = records.decode_values();
    const auto find_block = [&](StateId block) {
      return std::ranges::partition_point(
          values, [&](const KeyedValue& value) { return run.blocks.first + value.key < block; });
    };
    visit(records.column, run.blocks.first, {find_block(blocks.first), find_block(blocks.end)});
  }
  std::erase_if(runs_, [&](const Run& run) { return run.blocks.end <= blocks.end; });
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
