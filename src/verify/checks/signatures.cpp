#include "verify/checks/signatures.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <numeric>

#include "verify/checks/equations.h"
#include "verify/kernels/row_walk.h"
#include "verify/kernels/target_blocks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// Returns, for each piece, its states and then its patch targets.
Buffer<StateId> list_requested_states(std::span<const SignaturePiece> pieces) {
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
  return states;
}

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

class SignatureCheck {
 public:
  SignatureCheck(const Context& context, const AncestorForest& forest, DistinctKeys& keys)
      : forest_(forest),
        hasher_(context.progress.get_hasher()),
        sums_(context.progress.totals.signatures),
        keys_(keys),
        block_hasher_(forest, hasher_.get_linear_hasher(), context.shard.shape.symbol_count),
        equations_(context.task.quotient.rules, forest, hasher_.get_linear_hasher()) {}

  /// `handles` are those of the piece's states and then of its patch targets.
  void add_piece(const SignaturePiece& piece, std::span<const NodeHandle> handles) {
    const Buffer<std::uint32_t> offsets = index_splits(piece);
    const std::span<const NodeHandle> patch_handles = handles.subspan(piece.rows.get_row_count());
    const auto add_window = [&](const RowWindow<NodeHandle>& window) {
      window_nodes_.clear();
      for (const WalkStep& step : window.steps) {
        __builtin_prefetch(piece.splits.data() + offsets[step.row]);
        window_nodes_.push_back(handles[step.row]);
        append_handles(patch_handles.subspan(step.first_patch), step.patch_count, window_nodes_);
      }
      forest_.prefetch_ancestors(window_nodes_);
      for (std::size_t index = 0; index < window.steps.size(); ++index) {
        const std::size_t row = window.steps[index].row;
        add_state(forest_.get_node(handles[row]), piece.has_births,
                  piece.splits.first(offsets[row + 1]).subspan(offsets[row]),
                  {window.steps[index].label, {window.get_targets(index), window.symbol_count}});
      }
    };
    RowWalk(piece.rows).visit_indexes(patch_handles, add_window);
  }

 private:
  struct Row {
    Label label;
    std::span<const NodeHandle> targets;
  };

  void add_state(const AncestorNode* state, bool has_birth, std::span<const SplitCount> splits,
                 const Row& row) {
    equations_.begin_state(state, row.targets);
    if (has_birth && state->birth != kRootBirth)
      sums_.children += add_subblock(forest_.nodes[state->parent_index].block, state->birth - 1, row);
    for (const SplitCount& split : splits)
      sums_.parents += add_subblock(state->block, split.round, row) * split.child_count;
  }

  /// Adds the key of a subblock of the split (`parent`, `round`). Returns the element that all subblocks of
  /// that split must share.
  MultisetHash add_subblock(StateId parent, std::uint32_t round, const Row& row) {
    const LinearHash label = hasher_.get_linear_hasher().hash_label(row.label);
    LinearHash common;
    LinearHash distinguishing = label;
    if (round != 0) {
      const BlockHashes blocks = block_hasher_.hash_blocks(row.targets.data(), round);
      common = label + blocks.earlier + equations_.hash_result(round - 1);
      distinguishing = blocks.later + equations_.hash_result(round);
    }
    const auto [first, second, third] = distinguishing.sums;
    const std::array<std::uint64_t, 5> words{parent, round, first, second, third};
    const XXH128_hash_t key = XXH3_128bits(words.data(), sizeof words);
    keys_.add_key({key.low64, key.high64});
    ++sums_.key_count;
    return hasher_.hash_element(parent, round, common);
  }

  const AncestorForest& forest_;
  const MultisetHasher& hasher_;
  SignatureSums& sums_;
  DistinctKeys& keys_;
  BlockHasher block_hasher_;
  EquationCheck equations_;
  Buffer<NodeHandle> window_nodes_;
};

}  // namespace

void add_signatures(const Context& context, const Ancestry& ancestry, std::span<const SignaturePiece> pieces,
                    DistinctKeys& keys) {
  const AncestorForest forest = ancestry.fetch_forest(list_requested_states(pieces));
  SignatureCheck check(context, forest, keys);
  for (std::span<const NodeHandle> handles = forest.handles; const SignaturePiece& piece : pieces) {
    const std::size_t count = piece.rows.get_row_count() + piece.rows.patch_targets.size();
    check.add_piece(piece, handles.first(count));
    handles = handles.subspan(count);
    context.progress.totals.signature_patch_count += piece.rows.patch_targets.size();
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
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
