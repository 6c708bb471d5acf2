#include "refine/jumps/path_hashes.h"

#include "refine/index/forward_edges.h"
#include "refine/search/pointer_jumping.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::uint64_t add_modulo(std::uint64_t left, std::uint64_t right) {
  return left + right >= kPathHashModulus ? left + right - kPathHashModulus : left + right;
}

constexpr std::uint64_t multiply_modulo(std::uint64_t left, std::uint64_t right) {
  const Uint128 product = Uint128{left} * right;
  return add_modulo(product & kPathHashModulus, product >> get_bit_width(kPathHashModulus));
}

/// By Fermat's little theorem. Requires that `value` is not 0.
std::uint64_t invert_modulo(std::uint64_t value) {
  std::uint64_t inverse = 1;
  for (std::uint64_t exponent = kPathHashModulus - 2; exponent != 0; exponent /= 2) {
    if (exponent % 2 != 0) inverse = multiply_modulo(inverse, value);
    value = multiply_modulo(value, value);
  }
  return inverse;
}

/// The value of a state is `sum` + `factor` * (the value of `next`).
struct HashLink {
  void append_path(const HashLink& suffix) {
    sum = add_modulo(sum, multiply_modulo(factor, suffix.sum));
    factor = suffix.next == kNoState ? 0 : multiply_modulo(factor, suffix.factor);
    next = suffix.next;
  }
  void close_cycle() {
    *this = {kNoState, 0, multiply_modulo(sum, invert_modulo(kPathHashModulus + 1 - factor))};
  }

  std::uint64_t next;  ///< A StateId, widened to avoid padding.
  std::uint64_t factor;
  std::uint64_t sum;
};

/// The proof of a jump holds for any parameters that the members of a block share.
std::uint32_t get_parameter(BlockId block) {
  return block == kNoBlock ? JumpRecord::kFixed : narrow_cast(block % JumpRecord::kFixed);
}

Buffer<HashLink> make_links(const JumpScope& scope, std::span<const std::uint32_t> block_sizes,
                            std::uint32_t symbol) {
  Buffer<HashLink> links(block_sizes.size());
  for (LocalIndex index{}; index < links.size(); ++index)
    links[index] = {kNoState, 0, get_parameter(scope.partition.get_state_block(index).block)};
  for_each_row(
      scope.context, scope.shard.chunks, [&](LocalIndex index) { return block_sizes[index] > 1; },
      [&](LocalIndex index, std::span<const StateId> row) {
        links[index] = {row[symbol], kPathHashMultiplier, links[index].sum};
      });
  return links;
}

}  // namespace

JumpColumns compute_path_hashes(const JumpScope& scope, Buffer<std::uint32_t> block_sizes,
                                std::uint32_t symbol) {
  SavedLinks saved_links(scope.context, LinkKind::kPathHashes, scope.is_resumed);
  const Buffer<HashLink> links = saved_links.resume_links<HashLink>(
      [&] { return make_links(scope, block_sizes, symbol); },
      [&](Buffer<HashLink>& unfinished) { follow_paths(scope.context, unfinished, &saved_links); });

  JumpColumns columns{.parameters = std::move(block_sizes), .values = Buffer<std::uint64_t>(links.size())};
  scope.for_each_member(scope.shard.chunks, [&](LocalIndex index, const StateBlock& member) {
    columns.parameters[index] =
        columns.parameters[index] > 1 ? get_parameter(member.block) : JumpRecord::kFixed;
    columns.values[index] = links[index].sum;
  });
  return columns;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
