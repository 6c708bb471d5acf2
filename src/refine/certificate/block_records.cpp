#include "refine/certificate/block_records.h"

#include "net/wire_fields.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// The records are read only once, so they get this fraction of the memory.
constexpr std::uint64_t kMemoryDivisor = 64;

}  // namespace

BlockRecords::BlockRecords(const RankMemory& memory)
    : free_bytes_(memory.budget_bytes / kMemoryDivisor),
      scratch_writer_(memory.scratch_space, "certificate") {}

void BlockRecords::encode_run(Bytes& output, RecordColumn column, StateId first_block,
                              std::span<const KeyedValue> values) {
  append_varint(output, first_block);
  append_varint(output, values.back().key);
  append_run(output, column, values);
}

void BlockRecords::add_runs(ByteSpan encoded) {
  for (ByteReader reader(encoded); !reader.get_remaining().empty();) {
    const StateId first_block = to_id(read_varint(reader));
    Run run{{first_block, to_id(first_block + read_varint(reader) + 1)}};
    const std::byte* begin = reader.get_remaining().data();
    read_run(reader);
    const ByteSpan bytes(begin, reader.get_remaining().data());
    if (bytes.size() > free_bytes_) run.spilled = scratch_writer_.append_record(bytes);
    if (!run.spilled) {
      run.encoded = Bytes(bytes);
      free_bytes_ -= std::min<std::uint64_t>(free_bytes_, bytes.size());
    }
    runs_.push_back(std::move(run));
  }
}

void BlockRecords::drain_records(BlockRange blocks, std::uint32_t last_round, Visitor visit) {
  for (const Run& run : runs_) {
    if (run.blocks.first >= blocks.end) continue;
    const Bytes read_bytes = run.spilled ? run.spilled->read_bytes() : Bytes();
    ByteReader reader(run.spilled ? read_bytes : run.encoded);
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
