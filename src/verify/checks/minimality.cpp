#include "verify/checks/minimality.h"

#include "verify/checks/lineage.h"
#include "verify/kernels/distinct_keys.h"
#include "verify/kernels/keyed_hash.h"
#include "verify/kernels/target_hashes.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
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
    const XXH128_hash_t key = hash_to_128_bits(seed, get_split_key(subblock.parent, subblock.round), first,
                                               second + (subblock.round == 0 ? label : 0), third + term);
    return {key.low64, key.high64};
  }
};

/// Returns how many keys a run saves whatever that costs, or 0 except on rank 0, which has the datasets.
std::uint64_t get_unconditional_key_count(const Context& context) {
  if (!context.task.is_resumed || context.shard.rank != 0) return 0;
  std::uint64_t spare_bytes = kOutputAndKeyBytesPerState * context.shard.shape.state_count;
  for (const DatasetSegment& entry : context.task.quotient.output.rows)
    spare_bytes -= std::min<std::uint64_t>(spare_bytes, entry.segment.size);
  return spare_bytes / sizeof(DistinctKeys::Key);
}

/// Adds each signature of a batch to Totals::signature_balance and to `keys`.
class SignatureCheck final : public OutputCheck {
 public:
  SignatureCheck(const Context& context, std::uint32_t number, const Splits& splits,
                 const SubblockTerms& terms, std::optional<DistinctKeys>& keys)
      : OutputCheck(number),
        communicator_(context.shard.communicator),
        progress_(context.progress),
        splits_(splits),
        terms_(terms),
        keys_(keys.emplace(context.shard, progress_.key_segments, splits.get_subblock_count())),
        ancestry_(context, splits.get_lineage()),
        hasher_(progress_.get_seed(), context.shard.shape.symbol_count),
        // The lanes of the dense form have 32 bits for a block.
        max_mean_edge_count_(get_id_width(context.layout.get_shape().state_count) == IdWidth::k32
                                 ? TargetHasher::kMaxMeanEdgeCount
                                 : kMaxSymbolCount),
        max_stolen_key_count_(plan_memory(context.shard, context.task.get_batch_bytes()).stolen_key_count),
        unconditional_key_count_(get_unconditional_key_count(context)) {
    progress_.totals.subblock_count = splits.get_subblock_count();
    progress_.totals.key_count = keys_.get_key_count();
  }

  bool add_columns(const Chunk& range, PieceTask& task) const override {
    add_part_columns(splits_.select_part(range), task);
    return true;
  }

  std::vector<PieceTask> make_extra_tasks() const override {
    std::vector<PieceTask> tasks;
    splits_.for_each_detached_part([&](const SplitPart& part, const PieceLocation& piece) {
      tasks.push_back({part.first_state, {{piece}}, std::vector<TaskColumn>(get_number())});
      add_part_columns(part, tasks.back());
    });
    return tasks;
  }

  bool has_room_for_theft() const override { return stolen_key_count_ < max_stolen_key_count_; }

  void check_batch(const RowBatch& batch) override {
    const AncestorForest targets = ancestry_.fetch_ancestors(batch.targets, [&] {
      Buffer<Birth> limits(batch.targets.states.size());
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
          [&](std::span<const HashedSubblock> hashed) { add_subblocks(piece, hashed); },
          max_mean_edge_count_);
    }
    unsaved_patch_count_ += batch.targets.states.size();
    progress_.totals.key_count = keys_.get_key_count();
  }

  /// Storing a key sends about as many bytes as fetching the ancestors of two or three patch targets. Keys
  /// are saved only where that adds little to the work that it protects, or after a fault.
  bool prepare_save(const Totals& totals, StateId end_state) override {
    constexpr std::size_t kMinPatchesPerSavedKey = 16;
    const std::vector<Summary> counts = exchange_summaries(
        communicator_, {unsaved_patch_count_ / kMinPatchesPerSavedKey, keys_.get_unsaved_count()});
    if (sum_summaries(counts, 0) < sum_summaries(counts, 1) &&
        !is_true_on_any_rank(communicator_, totals.key_count < unconditional_key_count_))
      return false;
    keys_.save_keys();
    progress_.record_saved_keys(end_state, totals.signature_balance);
    unsaved_patch_count_ = 0;
    return true;
  }

  void check_totals(const Totals& totals) const override {
    check_root_count(totals);
    // The coverage total: both tests of the signatures would pass if a faulty position skipped the sweep.
    const auto count =
        static_cast<std::int64_t>(totals.subblock_count - totals.root_count - totals.key_count);
    if (count != 0) fail_check("minimality is not proved: {} subblocks have no signature", count);
    if (totals.term_balance != 0)
      fail_check(
          "minimality is not proved: an output state differs from its parent in its trace or the record of a "
          "jump");
    if (totals.signature_balance != 0)
      fail_check("minimality is not proved: an output state differs from its parent before its birth_round");
  }

 private:
  void add_part_columns(const SplitPart& part, PieceTask& task) const {
    task.add_column(part.lineage);
    task.add_column(part.splits);
    task.add_column(terms_.select_terms(part));
  }

  void load_subblocks(const RowPiece& piece) {
    list_subblocks({piece.first_state, piece.rows.get_row_count(),
                    piece.task.get_column<Lineage>(get_number() + kLineageColumn),
                    piece.task.get_column<SplitCount>(get_number() + kSplitColumn)},
                   subblocks_);
  }

  void add_subblocks(const RowPiece& piece, std::span<const HashedSubblock> hashed_subblocks) {
    const std::uint64_t seed = progress_.get_seed();
    const auto terms = piece.task.get_column<std::uint64_t>(get_number() + kTermColumn);
    Uint128 balance = 0;
    for (const auto& [index, hashes] : hashed_subblocks) {
      const Subblock& subblock = subblocks_.list[index];
      const Signature signature{subblock, piece.rows.labels[subblock.row], hashes,
                                terms.empty() ? 0 : terms[index]};
      balance += signature.get_balance_term(seed);
      keys_.add_key(signature.get_key(seed));
    }
    progress_.totals.signature_balance += balance;
    if (piece.task.is_stolen) stolen_key_count_ += hashed_subblocks.size();
  }

  Communicator& communicator_;
  Progress& progress_;
  const Splits& splits_;
  const SubblockTerms& terms_;
  DistinctKeys& keys_;
  Ancestry ancestry_;
  TargetHasher hasher_;
  std::size_t max_mean_edge_count_;
  std::size_t max_stolen_key_count_;
  std::uint64_t unconditional_key_count_;
  std::size_t stolen_key_count_ = 0;
  SubblockList subblocks_;
  std::size_t unsaved_patch_count_ = 0;
};

}  // namespace

void check_minimality(const Context& context, const Splits& splits, const SubblockTerms& terms,
                      OutputSweeps& sweeps) {
  std::optional<DistinctKeys> keys;  // Takes no memory during the earlier sweeps.
  sweeps.add_check<SignatureCheck>(get_signature_check(context.task.quotient), splits, terms, keys);
  const std::uint64_t key_count = sweeps.run_checks().key_count;

  // This step is the peak of the verification, and a further exchange in memory costs almost nothing.
  const std::size_t slice_count =
      context.count_slices(DistinctKeys::kBytesPerKey * key_count / context.shard.shape.state_count,
                           context.shard.profile.shares_memory ? 8 << 20 : SIZE_MAX);
  if (keys->has_duplicate(key_count, slice_count))
    fail_check("minimality is not proved: two subblocks of a split have equal signatures");
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
