#include "refine/jumps/path_hashes.h"

#include "refine/index/forward_edges.h"
#include "refine/paths/hash_link.h"
#include "refine/paths/saved_links.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Returns an addend that selects `symbol` under kAddendSymbol. The proof of a jump holds for any parameters
/// that the members of a block share.
std::uint32_t make_addend(BlockId block, std::uint32_t symbol, std::uint32_t symbol_count) {
  if (block == kNoBlock) return JumpRecord::kFixed;
  return get_low_bits(block % (JumpRecord::kFixed / symbol_count)) * symbol_count + symbol;
}

Buffer<HashLink> make_links(const JumpScope& scope, std::span<const std::uint32_t> addends,
                            const Bitmap& is_active) {
  Buffer<HashLink> links(addends.size());
  std::ranges::transform(addends, links.begin(), HashLink::make_final);
  for_each_row(
      scope.context, scope.shard.chunks, [&](LocalIndex index) { return is_active.test_bit(index); },
      [&](LocalIndex index, std::span<const StateId> row) {
        links[index] = HashLink::make_step(addends[index], row[addends[index] % row.size()]);
      });
  return links;
}

}  // namespace

JumpColumns compute_path_hashes(const JumpScope& scope, Buffer<std::uint32_t> block_sizes,
                                Buffer<std::uint32_t> symbols) {
  Bitmap is_active(block_sizes.size());
  JumpColumns columns{.parameters = std::move(block_sizes)};
  scope.for_each_member(scope.shard.chunks, [&](LocalIndex index, const StateBlock& member) {
    if (columns.parameters[index] > 1) is_active.set_bit(index);
    columns.parameters[index] = make_addend(member.block, is_active.test_bit(index) ? symbols[index] : 0,
                                            scope.shard.shape.symbol_count);
  });
  symbols = {};
  columns.values = scope.run_without_partition([&] {
    const Buffer<HashLink> links =
        follow_saved_paths<HashLink>(scope.context, LinkKind::kPathHashes, scope.is_resumed,
                                     [&] { return make_links(scope, columns.parameters, is_active); });
    Buffer<std::uint64_t> values(links.size());
    std::ranges::transform(links, values.begin(), &HashLink::sum);
    return values;
  });
  for (LocalIndex index{}; index < columns.parameters.size(); ++index) {
    if (!is_active.test_bit(index)) columns.parameters[index] = JumpRecord::kFixed;
  }
  return columns;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
