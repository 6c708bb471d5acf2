#include "dfamin/shards.h"

#include "library/boundary.h"
#include "shardfile/shard_writer.h"

namespace dfamin {
inline namespace abi1 {

class ShardFileWriter::Implementation : public ShardWriter {
 public:
  using ShardWriter::ShardWriter;
};

ShardFileWriter::ShardFileWriter(const std::filesystem::path& path, const ShardFileHeader& header,
                                 unsigned thread_count)
    : implementation_(convert_errors([&] {
        const ShardShape shape{header.symbol_count, header.shard_count, header.start_id,
                               header.allows_missing_transitions};
        return std::make_unique<Implementation>(path, shape, header.shard_index, thread_count);
      })) {}

ShardFileWriter::ShardFileWriter(ShardFileWriter&&) noexcept = default;
ShardFileWriter& ShardFileWriter::operator=(ShardFileWriter&&) noexcept = default;
ShardFileWriter::~ShardFileWriter() = default;

void ShardFileWriter::add_match(std::uint64_t state_id, std::uint32_t rule_id) {
  const MatchRecord record{state_id, rule_id};
  use_open_writer(implementation_, [&](ShardWriter& writer) { writer.add_matches({&record, 1}); });
}

void ShardFileWriter::add_transition(std::uint64_t source_id, std::uint32_t symbol, std::uint64_t target_id) {
  const TransitionRecord record{source_id, symbol, target_id};
  use_open_writer(implementation_, [&](ShardWriter& writer) { writer.add_transitions({&record, 1}); });
}

std::uint64_t ShardFileWriter::commit_file() {
  return convert_errors([&] { return take_open_writer(implementation_)->commit_file(); });
}

}  // namespace abi1
}  // namespace dfamin
