#include "refine/jumps/path_hashes.h"

#include "refine/index/forward_edges.h"
#include "refine/paths/hash_link.h"
#include "refine/paths/saved_links.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// The proof of a jump holds for any parameters that the members of a block share.
std::uint32_t get_parameter(BlockId block) {
  return block == kNoBlock ? JumpRecord::kFixed : narrow_cast(block % JumpRecord::kFixed);
}

Buffer<HashLink> make_links(const JumpScope& scope, std::span<const std::uint32_t> block_sizes,
                            std::uint32_t symbol) {
  Buffer<HashLink> links(block_sizes.size());
  for (LocalIndex index{}; index < links.size(); ++index)
    links[index] = HashLink::make_final(get_parameter(scope.partition.get_state_block(index).block));
  for_each_row(
      scope.context, scope.shard.chunks, [&](LocalIndex index) { return block_sizes[index] > 1; },
      [&](LocalIndex index, std::span<const StateId> row) {
        links[index] = HashLink::make_step(links[index].sum, row[symbol]);
      });
  return links;
}

}  // namespace

JumpColumns compute_path_hashes(const JumpScope& scope, Buffer<std::uint32_t> block_sizes,
                                std::uint32_t symbol) {
  const Buffer<HashLink> links =
      follow_saved_paths<HashLink>(scope.context, LinkKind::kPathHashes, scope.is_resumed,
                                   [&] { return make_links(scope, block_sizes, symbol); });

  JumpColumns columns{.parameters = std::move(block_sizes), .values = Buffer<std::uint64_t>(links.size())};
  scope.for_each_member(scope.shard.chunks, [&](LocalIndex index, const StateBlock& member) {
    columns.parameters[index] =
        columns.parameters[index] > 1 ? get_parameter(member.block) : JumpRecord::kFixed;
    columns.values[index] = links[index].sum;
  });
  return columns;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
