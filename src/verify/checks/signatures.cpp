#include "verify/checks/signatures.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <numeric>

#include "verify/checks/equations.h"
#include "verify/checks/lineage.h"
#include "verify/kernels/target_blocks.h"
#include "verify/kernels/unrolled_loops.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// Returns the index of the first split of each row, and the end.
Buffer<std::uint32_t> index_splits(const SignaturePiece& piece) {
  Buffer<std::uint32_t> offsets(piece.rows.get_row_count() + 1, 0);
  for (const SplitCount& split : piece.splits) ++offsets[split.parent - piece.first_state + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  return offsets;
}

/// Checks one piece, a window of rows at a time.
class SignatureCheck {
 public:
  SignatureCheck(const Context& context, const AncestorForest& forest, const SignaturePiece& piece,
                 std::span<const NodeHandle> handles)
      : forest_(forest),
        piece_(piece),
        state_handles_(handles.first(piece.rows.get_row_count())),
        patch_handles_(handles.subspan(piece.rows.get_row_count())),
        split_offsets_(index_splits(piece)),
        hasher_(context.progress.get_hasher().get_linear_hasher()),
        block_hasher_(forest, hasher_),
        equations_(context.task.quotient.rules, forest, hasher_),
        multisets_{MultisetBuilder(context.progress.get_hasher()),
                   MultisetBuilder(context.progress.get_hasher())} {}

  void add_signatures(const RowWalk& walk, SignatureSums& sums, DistinctKeys& keys) {
    walk.visit_indexes(patch_handles_, [&](const RowWindow<NodeHandle>& window) {
      prefetch_rows(window.steps);
      list_subblocks(window.steps);
      block_hasher_.hash_blocks(window, queries_, block_hashes_);
      equations_.check_window(window, open_states_);
      key_words_.resize(subblocks_.size());
      for (std::size_t index = 0; index < subblocks_.size(); ++index)
        key_words_[index] = add_subblock(window, subblocks_[index], block_hashes_[index]);
      keys_.resize(key_words_.size());
      std::ranges::transform(key_words_, keys_.begin(), [](const KeyWords& words) {
        const XXH128_hash_t hash = XXH3_128bits(words.data(), sizeof words);
        return DistinctKeys::Key{hash.low64, hash.high64};
      });
      for (const DistinctKeys::Key key : keys_) {
        keys.add_key(key);
        sums.key_sum += DistinctKeys::fold_key(key);
      }
      sums.key_count += key_words_.size();
    });
    sums.children += multisets_[0].take_hash();
    sums.parents += multisets_[1].take_hash();
  }

 private:
  /// A state of the window as a subblock of `split`. Its `child_count` is 0 if the state is a child.
  struct SplitRow {
    std::uint32_t row_index;
    SplitCount split;
  };

  /// A split and the hash of a signature.
  using KeyWords = std::array<std::uint64_t, 2 + LinearHash::kSumCount>;

  void prefetch_rows(std::span<const WalkStep> steps) {
    prefetched_nodes_.clear();
    for (const WalkStep& step : steps) {
      __builtin_prefetch(piece_.splits.data() + split_offsets_[step.row]);
      prefetched_nodes_.push_back(state_handles_[step.row]);
      // Most rows take the copy of constant size, which has no unpredictable branch.
      constexpr std::size_t kGroupSize = 16;
      const std::span<const NodeHandle> handles = patch_handles_.subspan(step.first_patch);
      if (step.patch_count > kGroupSize || handles.size() < kGroupSize) {
        prefetched_nodes_.append(handles.first(step.patch_count));
      } else {
        prefetched_nodes_.append(handles.first<kGroupSize>());
        prefetched_nodes_.resize(prefetched_nodes_.size() - kGroupSize + step.patch_count);
      }
    }
    forest_.prefetch_ancestors(prefetched_nodes_);
  }

  /// Sets `subblocks_`, `queries_` and `open_states_`.
  void list_subblocks(std::span<const WalkStep> steps) {
    subblocks_.clear();
    open_states_.resize(steps.size());
    const SplitCount no_split{};
    const SplitCount* splits = piece_.splits.empty() ? &no_split : piece_.splits.data();
    const std::size_t last_split = std::max<std::size_t>(piece_.splits.size(), 1) - 1;
    for (std::uint32_t index = 0; index < steps.size(); ++index) {
      const std::size_t row = steps[index].row;
      const std::uint32_t node_index = state_handles_[row] & ~kHasDistance;
      const AncestorNode& state = forest_.nodes[node_index];
      open_states_[index] = {node_index, 0};
      if (piece_.has_births() && state.birth != kRootBirth)
        subblocks_.push_back({index, {forest_.nodes[state.parent_index].block, state.birth - 1, 0}});
      const std::size_t first_split = split_offsets_[row];
      append_elements<2>(split_offsets_[row + 1] - first_split, subblocks_, [&](std::size_t offset) {
        return SplitRow{index, splits[std::min(first_split + offset, last_split)]};
      });
    }
    queries_.resize(subblocks_.size());
    for (BlockQuery* query = queries_.data(); const auto& [row_index, split] : subblocks_) {
      *query++ = {row_index, split.round};
      OpenState& state = open_states_[row_index];
      // The forest has no blocks for a round before the parent's birth.
      check_birth(get_birth(split.round) + static_cast<Birth>(split.child_count == 0),
                  forest_.nodes[state.node_index]);
      state.end_round = std::max(state.end_round, split.round + 1);
    }
  }

  /// Adds what all subblocks of its split must share to its multiset, and returns what must differ.
  [[gnu::always_inline]] KeyWords add_subblock(const RowWindow<NodeHandle>& window, const SplitRow& subblock,
                                               const BlockHashes& blocks) {
    const auto [parent, round, child_count] = subblock.split;
    const LinearHash label = hasher_.hash_label(window.steps[subblock.row_index].label);
    LinearHash common;
    LinearHash distinguishing = label;
    if (round != 0) {
      common = label + equations_.get_result(subblock.row_index, round - 1) + blocks.earlier;
      distinguishing = equations_.get_result(subblock.row_index, round) + blocks.later;
    }
    const auto is_parent = static_cast<StateCount>(child_count != 0);
    multisets_[is_parent].add_element({parent, round, common, child_count + 1 - is_parent});
    const auto [first, second, third] = distinguishing.sums;
    return {parent, round, first, second, third};
  }

  const AncestorForest& forest_;
  const SignaturePiece& piece_;
  std::span<const NodeHandle> state_handles_;
  std::span<const NodeHandle> patch_handles_;
  Buffer<std::uint32_t> split_offsets_;
  const LinearHasher& hasher_;
  BlockHasher block_hasher_;
  EquationCheck equations_;
  std::array<MultisetBuilder, 2> multisets_;  ///< Of the children and of the parents.
  // Of the current window.
  Buffer<NodeHandle> prefetched_nodes_;
  Buffer<OpenState> open_states_;
  Buffer<SplitRow> subblocks_;
  Buffer<BlockQuery> queries_;
  Buffer<BlockHashes> block_hashes_;
  Buffer<KeyWords> key_words_;
  Buffer<DistinctKeys::Key> keys_;
};

}  // namespace

void add_signatures(const Context& context, const SignaturePiece& piece, const RowWalk& walk,
                    const AncestorForest& forest, std::span<const NodeHandle> handles, DistinctKeys& keys) {
  piece.check_births(forest, handles);
  Totals& totals = context.progress.totals;
  SignatureCheck(context, forest, piece, handles).add_signatures(walk, totals.signatures, keys);
  totals.signature_patch_count += piece.rows.patch_targets.size();
}

void check_signatures(const Context& context, const Totals& totals, DistinctKeys& keys) {
  const SignatureSums& sums = totals.signatures;
  // The coverage total: both tests would pass if a faulty position had skipped the sweep.
  const std::uint64_t subblock_count = context.layout.get_shape().state_count - 1 + totals.split_count;
  if (sums.key_count != subblock_count)
    fail_check("minimality is not proved: {} of {} subblocks have a signature", sums.key_count,
               subblock_count);
  if (sums.children != sums.parents)
    fail_check("minimality is not proved: an output state differs from its parent before its birth_round");

  // The arrays of the sweep are free by now.
  constexpr std::size_t kFreeBytesPerState = 24;
  const std::size_t state_count = context.get_max_local_count();
  const std::size_t slice_bytes = context.task.get_batch_bytes() + kFreeBytesPerState * state_count;
  const double keys_per_state = static_cast<double>(sums.key_count) / context.shard.shape.state_count;
  const auto bytes = static_cast<std::size_t>(keys_per_state * DistinctKeys::kBytesPerKey * state_count);
  // An exchange in memory costs almost nothing, and a small slice stays in the cache.
  const std::size_t slice_count =
      shares_arrays(context.shard) ? bytes / (8 << 20) + 1 : bytes / slice_bytes + 1;
  if (keys.has_duplicate(sums.key_count, slice_count))
    fail_check("minimality is not proved: two subblocks of a split have equal signatures");
  if (keys.get_compared_sum() != sums.key_sum) {
    fail_check("minimality is not proved: the compared keys have the sum {:016x}, expected {:016x}",
               keys.get_compared_sum(), sums.key_sum);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
