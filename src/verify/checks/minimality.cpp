#include "verify/checks/minimality.h"

#include "verify/kernels/distinct_keys.h"
#include "verify/kernels/keyed_hash.h"
#include "verify/kernels/row_sweep.h"
#include "verify/kernels/target_hashes.h"

namespace dfamin::verify {
namespace {

/// The signatures of one subblock. A word of TargetHashes attains any given difference as rarely as it
/// collides, so other values can be added to it.
struct Signature {
  const Subblock& subblock;
  /// With `trace_hash`, signature_{-1}, by which round 0 splits.
  Label label;
  std::uint64_t trace_hash;
  const TargetHashes& targets;
  JumpTerms jump;

  /// The signature of round r - 2. Each child adds its hash, and the parent subtracts its own once per child,
  /// so the sum over all subblocks is 0 if each child agrees with its parent.
  Uint128 get_balance_term(std::uint64_t seed) const {
    const Uint128 hash = hash_to_64_bits(seed, join_words(subblock.parent, subblock.round),
                                         targets.common[0] + (subblock.round == 0 ? 0 : trace_hash),
                                         targets.common[1] + jump.common + (subblock.round == 0 ? 0 : label));
    return hash * (static_cast<std::int64_t>(subblock.child_count == 0) - subblock.child_count);
  }

  /// The split, and what its signature of round r - 1 adds. Round 0 has no jump.
  DistinctKeys::Key get_key(std::uint64_t seed) const {
    const auto& [first, second, third] = targets.distinguishing;
    const XXH128_hash_t key = hash_to_128_bits(seed, join_words(subblock.parent, subblock.round), first,
                                               second + (subblock.round == 0 ? trace_hash : 0),
                                               third + (subblock.round == 0 ? label : jump.distinguishing));
    return {key.low64, key.high64};
  }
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

/// Collective. Adds each signature to Totals::signature_balance and to `keys`.
void add_signatures(const Context& context, const Splits& splits, std::span<const std::uint64_t> trace_hashes,
                    std::span<const JumpTerms> jump_terms, DistinctKeys& keys) {
  Progress& progress = context.progress;
  const std::uint64_t seed = progress.get_seed();
  const std::uint32_t sweep = kFirstJumpSweep + context.task.quotient.jumps.size();
  SignatureHasher hasher(context, splits);
  std::size_t unsaved_patch_count = 0;
  const auto add_subblocks = [&](const RowPiece& piece, const SubblockList& subblocks,
                                 std::span<const HashedSubblock> hashed_subblocks) {
    Uint128 balance = 0;
    for (const auto& [index, hashes] : hashed_subblocks) {
      const Subblock& subblock = subblocks.list[index];
      const Signature signature{subblock, piece.rows.labels[subblock.row],
                                trace_hashes.empty() ? 0 : piece.select_rows(trace_hashes)[subblock.row],
                                hashes,
                                jump_terms.empty() ? JumpTerms{} : jump_terms[subblocks.first_index + index]};
      balance += signature.get_balance_term(seed);
      keys.add_key(signature.get_key(seed));
    }
    progress.totals.signature_balance += balance;
  };
  const auto add_batch = [&](const RowBatch& batch) {
    hasher.hash_batch(batch, add_subblocks);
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
  sweep_rows(context,
             {sweep, std::move(context.output_pieces), context.layout.get_shape(), add_batch, finish_range});
}

}  // namespace

void check_minimality(const Context& context, const Splits& splits,
                      std::span<const std::uint64_t> trace_hashes, std::span<const JumpTerms> jump_terms) {
  DistinctKeys keys(context.shard, context.progress.key_segments, splits.get_subblock_count());
  add_signatures(context, splits, trace_hashes, jump_terms, keys);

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
  if (keys.has_duplicate(key_count))
    fail_check("minimality is not proved: two subblocks of a split have equal signatures");
}

}  // namespace dfamin::verify
