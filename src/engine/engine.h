// The entry to the engine, for code that is compiled once. Clusters and `dfamin minimize` use it.
#pragma once

#include <memory>

#include "automaton/digest.h"
#include "checkpoint/checkpoint.h"
#include "checkpoint/progress_sink.h"
#include "refine/options.h"
#include "shard/rank_environment.h"

namespace dfamin {

/// The whole computation of one rank: renumbering, refinement and verification. It keeps its input pieces and
/// its edge index across the epochs of one attempt, so that a survivor loads only the chunks that it takes
/// over.
class RankEngine {
 public:
  virtual ~RankEngine() = default;

  /// Collective. The placement may differ between calls, and has the shape of the user's input. Continues
  /// from `checkpoint`; a new job has a checkpoint with only `input` and `input_checksum`, and any other has
  /// the IdWidth of this engine. Returns the checkpoint of Phase::kDone, which is not passed to `sink`: the
  /// caller applies require_verified_input, and records completion. `checkpoint`, and the result but for its
  /// pieces and its shape, are used on rank 0 only. Throws VerificationError on every rank, or the errors of
  /// the communicator and the store on some.
  virtual Checkpoint run_epoch(const RankEnvironment& environment, Checkpoint checkpoint,
                               RefineOptions options, ProgressSink& sink) = 0;
};

/// Throws VerificationError unless the verifier has read an input of `shape` and `input_checksum` for the
/// `result` of run_epoch. Neither may come from a checkpoint, which the engine can change.
inline void require_verified_input(const Checkpoint& result, const Shape& shape,
                                   std::uint64_t input_checksum) {
  if (result.verified_input_digest != digest_shape(shape) + input_checksum)
    throw VerificationError("the verified input has another shape or checksum than the job's input");
}

/// The functions of one IdWidth. Both widths give the same result and the same block numbers.
struct EngineOperations {
  std::unique_ptr<RankEngine> (*create_engine)();
  /// Returns the segments of the datasets of a checkpoint of this width and of its saved verification: all
  /// but those of its log.
  std::vector<SegmentRef> (*list_data_segments)(const Checkpoint&);
  // See run_count.h.
  std::uint64_t (*estimate_run_count)(ByteSpan segment, const Shape&);
  std::uint64_t (*estimate_extra_patch_count)(ByteSpan segment, const Shape&);
};

template <IdWidth>
const EngineOperations& get_engine_operations();
template <>
const EngineOperations& get_engine_operations<IdWidth::k32>();
template <>
const EngineOperations& get_engine_operations<IdWidth::k64>();

/// Returns those of the narrowest IDs that hold `shape` and have at least `min_width`.
inline const EngineOperations& get_engine_operations(const Shape& shape, IdWidth min_width = IdWidth::k32) {
  return get_id_width(shape.state_count, min_width) == IdWidth::k32 ? get_engine_operations<IdWidth::k32>()
                                                                    : get_engine_operations<IdWidth::k64>();
}

inline std::vector<SegmentRef> list_data_segments(const Checkpoint& checkpoint) {
  return get_engine_operations(checkpoint.input.shape, checkpoint.id_width).list_data_segments(checkpoint);
}

}  // namespace dfamin
