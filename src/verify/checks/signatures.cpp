#include "verify/checks/signatures.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <numeric>

#include "verify/checks/equations.h"
#include "verify/kernels/row_walk.h"
#include "verify/kernels/target_blocks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// Returns the index of the first split of each row, and the end.
Buffer<std::uint32_t> index_splits(const SignaturePiece& piece) {
  Buffer<std::uint32_t> offsets(piece.rows.get_row_count() + 1, 0);
  for (const SplitCount& split : piece.splits) ++offsets[split.parent - piece.first_state + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  return offsets;
}

/// Appends the first `count` of `handles` to `list`.
void append_handles(std::span<const NodeHandle> handles, std::size_t count, Buffer<NodeHandle>& list) {
  // Most rows take the copy of constant size, which has no unpredictable branch.
  constexpr std::size_t kGroupSize = 16;
  if (count > kGroupSize || handles.size() < kGroupSize) return list.append(handles.first(count));
  list.append(handles.first<kGroupSize>());
  list.resize(list.size() - kGroupSize + count);
}

/// Checks one piece.
class SignatureCheck {
 public:
  /// `handles` are those of the piece's states and then of its patch targets.
  SignatureCheck(const Context& context, const AncestorForest& forest, const SignaturePiece& piece,
                 std::span<const NodeHandle> handles)
      : forest_(forest),
        piece_(piece),
        state_handles_(handles.first(piece.rows.get_row_count())),
        patch_handles_(handles.subspan(piece.rows.get_row_count())),
        split_offsets_(index_splits(piece)),
        hasher_(context.progress.get_hasher().get_linear_hasher()),
        block_hasher_(forest, hasher_, context.shard.shape.symbol_count),
        equations_(context.task.quotient.rules, forest, hasher_),
        children_(context.progress.get_hasher()),
        parents_(context.progress.get_hasher()) {}

  void add_signatures(SignatureSums& sums, DistinctKeys& keys) {
    RowWalk(piece_.rows).visit_indexes(patch_handles_, [&](const RowWindow<NodeHandle>& window) {
      for (std::size_t index = 0; index < window.steps.size();) {
        for (const std::size_t end = index + prefetch_rows(window.steps.subspan(index)); index < end; ++index)
          add_state(window.steps[index], {window.get_targets(index), window.symbol_count});
      }
      for (const KeyWords& words : key_words_) {
        const XXH128_hash_t hash = XXH3_128bits(words.data(), sizeof words);
        const DistinctKeys::Key key{hash.low64, hash.high64};
        keys.add_key(key);
        sums.key_sum += DistinctKeys::fold_key(key);
      }
      sums.key_count += key_words_.size();
      key_words_.clear();
    });
    sums.children += children_.take_hash();
    sums.parents += parents_.take_hash();
  }

 private:
  /// A split and the hash of a signature.
  using KeyWords = std::array<std::uint64_t, 2 + LinearHash::kSumCount>;

  /// Returns the number of `steps` whose nodes it has brought into the first-level cache.
  std::size_t prefetch_rows(std::span<const WalkStep> steps) {
    constexpr std::size_t kMaxNodeCount = 128;
    prefetched_nodes_.clear();
    std::size_t count = 0;
    for (; count < steps.size() && prefetched_nodes_.size() < kMaxNodeCount; ++count) {
      const WalkStep& step = steps[count];
      __builtin_prefetch(piece_.splits.data() + split_offsets_[step.row]);
      prefetched_nodes_.push_back(state_handles_[step.row]);
      append_handles(patch_handles_.subspan(step.first_patch), step.patch_count, prefetched_nodes_);
    }
    forest_.prefetch_ancestors(prefetched_nodes_);
    return count;
  }

  void add_state(const WalkStep& step, std::span<const NodeHandle> targets) {
    const AncestorNode* state = forest_.get_node(state_handles_[step.row]);
    const LinearHash label = hasher_.hash_label(step.label);
    equations_.begin_state(state, targets);
    if (piece_.has_births && state->birth != kRootBirth) {
      const StateId parent = forest_.nodes[state->parent_index].block;
      children_.add_element({parent, state->birth - 1, add_key(parent, state->birth - 1, label, targets)});
    }
    for (std::size_t index = split_offsets_[step.row]; index < split_offsets_[step.row + 1]; ++index) {
      const auto [parent, round, child_count] = piece_.splits[index];
      parents_.add_element({state->block, round, add_key(state->block, round, label, targets), child_count});
    }
  }

  /// Adds the key of a subblock of the split (`parent`, `round`). Returns the hash of what all subblocks of
  /// that split must share.
  [[gnu::always_inline]] LinearHash add_key(StateId parent, std::uint32_t round, LinearHash label,
                                            std::span<const NodeHandle> targets) {
    LinearHash common;
    LinearHash distinguishing = label;
    if (round != 0) {
      const BlockHashes& blocks = block_hasher_.hash_blocks(targets.data(), round);
      common = label + equations_.hash_result(round - 1) + blocks.earlier;
      distinguishing = equations_.hash_result(round) + blocks.later;
    }
    const auto [first, second, third] = distinguishing.sums;
    key_words_.push_back({parent, round, first, second, third});
    return common;
  }

  const AncestorForest& forest_;
  const SignaturePiece& piece_;
  std::span<const NodeHandle> state_handles_;
  std::span<const NodeHandle> patch_handles_;
  Buffer<std::uint32_t> split_offsets_;
  const LinearHasher& hasher_;
  BlockHasher block_hasher_;
  EquationCheck equations_;
  MultisetBuilder children_;
  MultisetBuilder parents_;
  Buffer<KeyWords> key_words_;  ///< Of the current window.
  Buffer<NodeHandle> prefetched_nodes_;
};

}  // namespace

ForestSelection select_ancestors(const Ancestry& ancestry, std::span<const SignaturePiece> pieces) {
  std::size_t count = 0;
  for (const SignaturePiece& piece : pieces)
    count += piece.rows.get_row_count() + piece.rows.patch_targets.size();
  Buffer<StateId> states;
  states.reserve(count);
  for (const SignaturePiece& piece : pieces) {
    states.resize(states.size() + piece.rows.get_row_count());
    std::iota(states.end() - piece.rows.get_row_count(), states.end(), piece.first_state);
    states.append(piece.rows.patch_targets);
  }
  return ancestry.select_states(std::move(states));
}

void add_signatures(const Context& context, std::span<const SignaturePiece> pieces,
                    const ForestSelection& selection, DistinctKeys& keys) {
  Totals& totals = context.progress.totals;
  for (std::span<const NodeHandle> handles = selection.handles; const SignaturePiece& piece : pieces) {
    const std::size_t count = piece.rows.get_row_count() + piece.rows.patch_targets.size();
    SignatureCheck(context, *selection.forest, piece, handles.first(count))
        .add_signatures(totals.signatures, keys);
    handles = handles.subspan(count);
    totals.signature_patch_count += piece.rows.patch_targets.size();
  }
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
