#include "verify/checks/minimality.h"

#include "verify/kernels/distinct_keys.h"
#include "verify/kernels/keyed_hash.h"
#include "verify/kernels/row_sweep.h"
#include "verify/kernels/target_hashes.h"

namespace dfamin::verify {
namespace {

enum SignatureColumn : std::uint8_t { kLineageColumn, kSplitColumn, kTermColumn };

/// The signatures of one subblock of a split of round r. A word of TargetHashes attains any given difference
/// as rarely as it collides, so other values can be added to it.
struct Signature {
  const Subblock& subblock;
  Label label;  ///< Round 0 splits by it.
  const TargetHashes& targets;
  std::uint64_t term;  ///< Of SubblockTerms.

  /// The label and the targets of the signature of round r - 2. SubblockTerms has checked the rest.
  Uint128 get_balance_term(std::uint64_t seed) const {
    return subblock.round == 0
               ? 0
               : subblock.get_balance_term(seed, targets.common[0], targets.common[1] + label);
  }

  /// The split, and what its signature of round r - 1 adds.
  DistinctKeys::Key get_key(std::uint64_t seed) const {
    const auto& [first, second, third] = targets.distinguishing;
    const XXH128_hash_t key = hash_to_128_bits(seed, join_words(subblock.parent, subblock.round), first,
                                               second + (subblock.round == 0 ? label : 0), third + term);
    return {key.low64, key.high64};
  }
};

/// Adds each signature of a batch to Totals::signature_balance and to `keys`.
class SignatureHasher {
 public:
  /// Collective.
  SignatureHasher(const Context& context, const Splits& splits, DistinctKeys& keys)
      : progress_(context.progress),
        keys_(keys),
        ancestry_(context, splits.get_lineage()),
        hasher_(progress_.get_seed(), context.shard.shape.symbol_count) {}

  void add_batch(const RowBatch& batch) {
    const AncestorForest targets = ancestry_.fetch_ancestors(batch.patch_targets, [&] {
      Buffer<Birth> limits(batch.patch_targets.size());
      for (const RowPiece& piece : batch.pieces) {
        load_subblocks(piece);
        spread_row_values(piece.rows, find_birth_limits(piece.rows, subblocks_),
                          piece.select_patches(limits));
      }
      return limits;
    });
    for (const RowPiece& piece : batch.pieces) {
      load_subblocks(piece);
      hasher_.hash_subblocks(
          {piece.rows, {targets.nodes, piece.select_patches(targets.node_indexes)}, subblocks_},
          [&](std::span<const HashedSubblock> hashed) { add_subblocks(piece, hashed); });
    }
  }

 private:
  void load_subblocks(const RowPiece& piece) {
    list_subblocks(piece.first_state, piece.task.get_column<Lineage>(kLineageColumn),
                   piece.task.get_column<SplitCount>(kSplitColumn), subblocks_);
  }

  void add_subblocks(const RowPiece& piece, std::span<const HashedSubblock> hashed_subblocks) {
    const std::uint64_t seed = progress_.get_seed();
    const auto terms = piece.task.get_column<std::uint64_t>(kTermColumn);
    Uint128 balance = 0;
    for (const auto& [index, hashes] : hashed_subblocks) {
      const Subblock& subblock = subblocks_.list[index];
      const Signature signature{subblock, piece.rows.labels[subblock.row], hashes,
                                terms.empty() ? 0 : terms[index]};
      balance += signature.get_balance_term(seed);
      keys_.add_key(signature.get_key(seed));
    }
    progress_.totals.signature_balance += balance;
  }

  Progress& progress_;
  DistinctKeys& keys_;
  Ancestry ancestry_;
  TargetHasher hasher_;
  SubblockList subblocks_;
};

/// Collective. Storing a key sends about as many bytes as fetching the ancestors of two or three patch
/// targets. Keys are saved only where that adds little to the work that it protects.
bool is_save_economical(const Context& context, std::size_t patch_count, std::size_t key_count) {
  constexpr std::size_t kMinPatchesPerSavedKey = 16;
  const std::vector<Summary> counts = exchange_summaries(
      context.shard.communicator, {static_cast<std::uint32_t>(patch_count / kMinPatchesPerSavedKey),
                                   static_cast<std::uint32_t>(key_count)});
  return sum_summaries(counts, 0) >= sum_summaries(counts, 1);
}

/// Collective.
void add_signatures(const Context& context, const Splits& splits, const SubblockTerms& terms,
                    DistinctKeys& keys) {
  Progress& progress = context.progress;
  const std::uint32_t sweep = kFirstJumpSweep + context.task.quotient.jumps.size();
  std::vector<PieceTask> tasks = make_output_tasks(context, [&](const Chunk& range, PieceTask& task) {
    task.add_column(splits.select_lineage(range));
    task.add_column(splits.select_splits(range));
    task.add_column(terms.select_terms(range));
    return true;
  });
  context.reader.release_output_pieces();

  SignatureHasher hasher(context, splits, keys);
  std::size_t unsaved_patch_count = 0;
  const auto add_batch = [&](const RowBatch& batch) {
    hasher.add_batch(batch);
    unsaved_patch_count += batch.patch_targets.size();
  };
  const auto finish_range = [&](StateId end_state) {
    if (!is_save_economical(context, unsaved_patch_count, keys.get_unsaved_count()) ||
        !progress.is_save_due())
      return;
    keys.save_keys();
    progress.save_position(sweep, end_state);
    unsaved_patch_count = 0;
  };
  sweep_rows(context, {sweep, std::move(tasks), add_batch, finish_range});
}

}  // namespace

void check_minimality(const Context& context, const Splits& splits, const SubblockTerms& terms) {
  DistinctKeys keys(context.shard, context.progress.key_segments, splits.get_subblock_count());
  add_signatures(context, splits, terms, keys);

  // The coverage total: both tests of the signatures would pass if a faulty saved position skipped the sweep.
  const auto [key_count, index_count, balance] = sum_over_ranks<Uint128, 3>(
      context.shard.communicator,
      {keys.get_key_count(), splits.get_subblock_count(), context.progress.totals.signature_balance});
  constexpr std::size_t kRootCount = 1;
  const auto missing_count = static_cast<std::int64_t>(index_count - kRootCount - key_count);
  if (missing_count != 0)
    fail_check("minimality is not proved: {} subblocks have no signature", missing_count);
  if (balance != 0) {
    fail_check(
        "minimality is not proved: an output state differs from its parent before its birth_round, or in the "
        "parameters of a jump");
  }
  // This step is the peak of the verification, and a further exchange in memory costs almost nothing.
  const std::size_t slice_count =
      context.count_slices(DistinctKeys::kBytesPerKey * key_count / context.shard.shape.state_count,
                           context.shard.profile.shares_memory ? 8 << 20 : SIZE_MAX);
  if (keys.has_duplicate(key_count, slice_count))
    fail_check("minimality is not proved: two subblocks of a split have equal signatures");
}

}  // namespace dfamin::verify
