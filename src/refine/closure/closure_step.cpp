#include "refine/closure/closure_step.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Returns `value` as a distance of automaton/certificate.h.
std::uint64_t widen_value(ClosureValue value) {
  return get_length(value) * kDistanceLengthUnit + value % kLengthUnit;
}

}  // namespace

LocalCount run_closure_step(Regions& regions, SweepStates& states, CertificateRecorder& recorder) {
  recorder.start_round(JumpRule::kDistance);
  const std::size_t state_count = states.blocks.size();
  Bitmap singletons(state_count);
  states.values.assign(state_count, 0);
  for (LocalIndex index{}; index < state_count; ++index) {
    singletons.get_word(index / Bitmap::kWordBits) |= std::uint64_t{states.is_alone(index)}
                                                      << index % Bitmap::kWordBits;
    if (states.source_radii[index] < kMinSourceRadius) continue;
    states.values[index] = make_source_value(states.blocks[index], states.source_radii[index]);
    recorder.add_record(RecordKind::kSource, states.blocks[index], widen_value(states.values[index]));
  }
  const Bitmap has_risen = regions.solve_closure(states.values, singletons);
  LocalCount risen_count = 0;
  if (state_count == 0) return 0;
  has_risen.for_each_set_bit(0, state_count, [&](std::size_t bit) {
    const LocalIndex index(bit);
    states.flags[index] |= kHasRisen;
    recorder.stage_value(index, widen_value(states.values[index]));
    ++risen_count;
  });
  return risen_count;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
