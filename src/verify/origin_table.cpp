#include "verify/origin_table.h"

#include "verify/ancestry.h"
#include "verify/failure_propagation.h"

namespace dfamin::verify {
namespace {

constexpr std::size_t kCodeCount = 1 << 16;
/// That of 16 patches in a literal row.
constexpr std::size_t kMinBytesPerRow = 64;
constexpr std::size_t kMinStatesPerUncodedState = 8;

/// Collective.
std::uint64_t sum_counts(const Context& context, std::uint32_t count) {
  return sum_summaries(exchange_summaries(context.shard.communicator, {count}), 0);
}

}  // namespace

OriginTable::OriginTable(const Context& context)
    : codes_(make_output_array<std::uint16_t>(context)), origins_(context, kCodeCount, kCodeCount) {
  if (context.shard.rank == 0) std::ranges::fill(origins_.get_values(), Origin{});
  exchange_summaries(context.shard.communicator, {});
}

std::uint16_t OriginTable::insert_origin(Origin origin) {
  if (origin.birth == kRootBirth) return kNoCode;
  const std::uint16_t code = mix_bits(std::bit_cast<std::uint64_t>(origin));
  const std::atomic_ref entry(origins_.get_values()[code]);
  Origin seen = entry.load(std::memory_order_relaxed);
  if (seen == Origin{} && entry.compare_exchange_strong(seen, origin)) return code;
  return seen == origin ? code : kNoCode;
}

std::unique_ptr<OriginTable> OriginTable::try_build(const Context& context,
                                                    std::span<const AncestorNode> nodes) {
  StateId large_row_count = 0;
  for (const PieceLocation& piece : context.output_pieces) {
    if (piece.range.size >= kMinBytesPerRow * piece.row_count) large_row_count += piece.row_count;
  }
  if (sum_counts(context, large_row_count) <= nodes.size() / 2) return nullptr;

  auto table = std::make_unique<OriginTable>(context);
  StateId uncoded_count = 0;
  for (const Chunk& range : context.numbering.get_ranges()) {
    const std::span<std::uint16_t> codes = table->codes_.select_range(range);
    std::ranges::transform(nodes.subspan(range.first_state, range.state_count), codes.begin(),
                           [&](const AncestorNode& node) {
                             return table->insert_origin({node.birth, node.parent_index});
                           });
    uncoded_count += std::ranges::count(codes, kNoCode);
  }
  if (sum_counts(context, uncoded_count) > nodes.size() / kMinStatesPerUncodedState) return nullptr;
  return table;
}

}  // namespace dfamin::verify
