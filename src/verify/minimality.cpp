#include "verify/minimality.h"

#include "verify/distinct_keys.h"
#include "verify/failure_propagation.h"
#include "verify/jumps.h"
#include "verify/keyed_hash.h"
#include "verify/row_sweep.h"
#include "verify/signatures.h"

namespace dfamin::verify {
namespace {

/// Storing a key sends about as many bytes as fetching the ancestors of two or three patch targets. Keys are
/// saved only where that adds little to the work that it protects.
constexpr std::size_t kMinPatchesPerSavedKey = 16;

/// A word of TargetHashes attains any given difference as rarely as it collides, so other values can be added
/// to it.
struct Signature {
  const SplitPart& part;
  Label label;
  const TargetHashes& targets;
  JumpTerms jump;

  /// Each child adds its hash, and the parent subtracts its own once per child.
  Uint128 get_balance_term(std::uint64_t seed) const {
    const Uint128 common = hash_to_64_bits(seed, join_words(part.parent, part.round), targets.common[0],
                                           targets.common[1] + jump.common + (part.round == 0 ? 0 : label));
    return common * (static_cast<std::int64_t>(part.child_count == 0) - part.child_count);
  }

  DistinctKeys::Key get_key(std::uint64_t seed) const {
    // Round 0 splits by label and has no jump.
    const auto& [first, second, third] = targets.distinguishing;
    const XXH128_hash_t key = hash_to_128_bits(seed, join_words(part.parent, part.round), first, second,
                                               third + (part.round == 0 ? label : jump.distinguishing));
    return {key.low64, key.high64};
  }
};

/// Adds each part's common signature to Totals::signature_balance, and its distinguishing one to `keys`.
class SignatureSweep {
 public:
  SignatureSweep(const Context& context, Buffer<Lineage> lineage, DistinctKeys& keys)
      : context_(context),
        progress_(context.progress),
        keys_(keys),
        sweep_(kFirstJumpSweep + context.task.quotient.jumps.size()),
        ancestry_(context, lineage),
        splits_(context, std::move(lineage)),
        jump_terms_(check_jumps(context, splits_)),
        hasher_(progress_.get_seed(), context.shard.shape.symbol_count) {}

  void add_all_rows() {
    keys_.reserve_keys(splits_.get_part_count());
    sweep_output_rows(context_, context_.output_pieces, sweep_,
                      {std::bind_front(&SignatureSweep::add_batch, this),
                       std::bind_front(&SignatureSweep::finish_range, this)});
    // Both tests of the signatures would pass if a faulty saved position skipped the sweep.
    constexpr std::int64_t kRootCount = 1;
    const std::int64_t difference = splits_.get_part_count() - keys_.get_key_count();
    const std::int64_t missing_count = all_reduce_value(context_.shard.communicator, difference) - kRootCount;
    if (missing_count != 0) fail_check("minimality is not proved: {} parts have no signature", missing_count);
  }

 private:
  Chunk get_range(const RowPiece& piece) const {
    return context_.numbering.locate_range(piece.first_state, piece.rows.get_row_count());
  }

  Buffer<Birth> find_batch_limits(const RowBatch& batch) {
    Buffer<Birth> limits(batch.patch_targets.size());
    for (const RowPiece& piece : batch.pieces) {
      splits_.list_parts(get_range(piece), parts_);
      find_birth_limits(piece.rows, parts_, piece.select_patches(limits));
    }
    return limits;
  }

  void add_parts(std::span<const Label> labels, std::span<const HashedPart> hashed_parts) {
    const std::uint64_t seed = progress_.get_seed();
    Uint128 balance = 0;
    for (const auto& [index, hashes] : hashed_parts) {
      const SplitPart& part = parts_.list[index];
      const Signature signature{part, labels[part.row], hashes,
                                jump_terms_.empty() ? JumpTerms{} : jump_terms_[parts_.first_index + index]};
      balance += signature.get_balance_term(seed);
      keys_.add_key(signature.get_key(seed));
    }
    progress_.totals.signature_balance += balance;
  }

  void add_batch(const RowBatch& batch) {
    const AncestorForest targets =
        ancestry_.fetch_ancestors(batch.patch_targets, [&] { return find_batch_limits(batch); });
    for (const RowPiece& piece : batch.pieces) {
      splits_.list_parts(get_range(piece), parts_);
      hasher_.hash_parts(
          {piece.rows, {targets.nodes, piece.select_patches(targets.node_indexes), targets.origins}, parts_},
          [&](std::span<const HashedPart> parts) { add_parts(piece.rows.labels, parts); });
    }
    unsaved_patch_count_ += batch.patch_targets.size();
  }

  void finish_range(StateId end_state) {
    if (!is_save_economical() || !progress_.is_save_due()) return;
    keys_.save_keys();
    progress_.save_position(sweep_, end_state);
    unsaved_patch_count_ = 0;
  }

  /// Collective. Returns the same value on all ranks.
  bool is_save_economical() const {
    const std::vector<Summary> counts =
        exchange_summaries(context_.shard.communicator,
                           {static_cast<std::uint32_t>(unsaved_patch_count_ / kMinPatchesPerSavedKey),
                            static_cast<std::uint32_t>(keys_.get_unsaved_count())});
    return sum_summaries(counts, 0) >= sum_summaries(counts, 1);
  }

  const Context& context_;
  Progress& progress_;
  DistinctKeys& keys_;
  std::uint32_t sweep_;
  Ancestry ancestry_;
  Splits splits_;
  PieceParts parts_;
  Buffer<JumpTerms> jump_terms_;
  TargetHasher hasher_;
  std::size_t unsaved_patch_count_ = 0;
};

}  // namespace

void check_minimality(const Context& context) {
  DistinctKeys keys(context.shard, context.progress.key_segments);
  SignatureSweep(context, read_lineage(context), keys).add_all_rows();
  if (context.progress.reduce_totals().signature_balance != 0) {
    fail_check(
        "minimality is not proved: an output state differs from its parent before its birth_round, or in the "
        "parameters of a jump");
  }
  if (keys.has_duplicate())
    fail_check("minimality is not proved: two parts of a split have equal signatures");
}

}  // namespace dfamin::verify
