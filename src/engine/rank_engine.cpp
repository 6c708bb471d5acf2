#include "engine/certificate_cache.h"
#include "engine/engine.h"
#include "engine/input_hash.h"
#include "engine/renumbering.h"
#include "engine/run_count.h"
#include "refine/refine.h"
#include "verify/verify.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// An exchange in memory has almost no fixed cost, so batches are sized for the cache, spreading pays early,
/// and only the smallest rounds are worth numbering on one rank. See journal/single-machine.md.
RefineOptions adapt_to_shared_memory(RefineOptions options) {
  options.batch_record_count = std::min(options.batch_record_count, 1U << 18);
  options.spread_key_count = std::min(options.spread_key_count, 256U);
  options.narrow_state_count = std::min(options.narrow_state_count, 16U);
  return options;
}

/// Gives the other ranks the fields of rank 0's checkpoint that name no segments.
void share_checkpoint(const Shard& shard, Checkpoint& checkpoint) {
  Checkpoint shared = remove_segments(checkpoint);
  shared.renumbering.user_input.shape = shard.shape;
  const Bytes encoded = shard.communicator.broadcast_bytes(encode_checkpoint(shared));
  if (shard.rank != 0) checkpoint = decode_checkpoint(encoded);
}

/// The copies last from the numbering of the result until the verifier has read them.
std::uint64_t get_certificate_cache_capacity(const Shard& shard) {
  constexpr std::uint64_t kReservedBytesPerState = 128;
  constexpr std::uint64_t kMaxBytesPerState = 32;
  if (!shard.store.is_remote()) return 0;
  return std::min(shard.memory.get_spare_bytes(kReservedBytesPerState * shard.local_state_count),
                  kMaxBytesPerState * shard.local_state_count);
}

/// Refines and verifies `checkpoint.input`, which `shard` describes.
VerifiedResult minimize_input(const Shard& shard, Checkpoint& checkpoint, RefineOptions options,
                              ProgressSink& sink, ShardCache& cache) {
  if (options.seed != kFirstSeed) options.input_hash = hash_input(shard, checkpoint.input.rows);
  const bool loads_input = checkpoint.progress.phase < Phase::kVerification;
  CertificateCache certificate_store(shard.store, get_certificate_cache_capacity(shard));
  compute_quotient(shard, certificate_store, checkpoint,
                   shard.profile.shares_memory ? adapt_to_shared_memory(options) : options, sink, cache);

  sink.report_progress(checkpoint.progress);
  const Bytes saved_progress = checkpoint.verification_progress;
  std::function<void(Bytes)> save_progress = [&](Bytes progress) {
    checkpoint.verification_progress = std::move(progress);
    sink.commit_checkpoint(checkpoint);
  };
  if (!shard.profile.is_resumable) save_progress = nullptr;
  VerificationTask task{checkpoint.input, checkpoint.input_checksum, checkpoint.quotient, saved_progress,
                        save_progress};
  task.begin_save = [&] { sink.begin_save(); };
  task.is_resumed = !loads_input;
  task.batch_bytes = options.verification_batch_bytes;
  if (loads_input) task.take_loaded_input = [&] { return std::exchange(cache, {}).input.take_pieces(); };
  return verify_quotient(Shard(shard, certificate_store, shard.placement), task);
}

Checkpoint run_engine(const Shard& shard, Checkpoint checkpoint, RefineOptions options, ProgressSink& sink,
                      ShardCache& cache) {
  checkpoint.id_width = kIdWidth;
  share_checkpoint(shard, checkpoint);
  VerifiedResult result =
      minimize_with_renumbering(shard, checkpoint, options, sink, cache, [&](const Shard& input_shard) {
        return minimize_input(input_shard, checkpoint, options, sink, cache);
      });
  checkpoint.digest = result.digest;
  checkpoint.state_map_digest = result.state_map_digest;
  checkpoint.reachable_state_count = result.reachable_state_count;
  checkpoint.verified_input_digest = result.input_digest;
  checkpoint.row_pieces = std::move(result.pieces.rows);
  checkpoint.state_map_pieces = std::move(result.pieces.state_map);
  checkpoint.progress.phase = Phase::kDone;
  return checkpoint;
}

class CachingEngine final : public RankEngine {
 public:
  Checkpoint run_epoch(const RankEnvironment& environment, Checkpoint checkpoint, RefineOptions options,
                       ProgressSink& sink) override {
    return run_engine(Shard(environment), std::move(checkpoint), options, sink, cache_);
  }

 private:
  ShardCache cache_;
};

std::unique_ptr<RankEngine> create_engine() { return std::make_unique<CachingEngine>(); }

std::vector<SegmentRef> list_segments_without_log(const Checkpoint& checkpoint) {
  std::vector<SegmentRef> segments = list_dataset_segments(checkpoint);
  std::ranges::copy(list_saved_segments({checkpoint.input, checkpoint.input_checksum, checkpoint.quotient,
                                         checkpoint.verification_progress}),
                    std::back_inserter(segments));
  return segments;
}

constexpr EngineOperations kEngineOperations{create_engine, list_segments_without_log, estimate_run_count,
                                             estimate_extra_patch_count};

}  // namespace
}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE

template <>
const dfamin::EngineOperations& dfamin::get_engine_operations<dfamin::kIdWidth>() {
  return kEngineOperations;
}
