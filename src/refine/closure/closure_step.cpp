#include "refine/closure/closure_step.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Returns `value` as a distance of automaton/certificate.h.
std::uint64_t widen_value(ClosureValue value) {
  return get_length(value) * kDistanceLengthUnit + value % kLengthUnit;
}

/// Calls `visit(index)` for each index below `count` for which `is_selected(index)` holds. Both few and many
/// selected indexes cost no mispredicted branches.
void for_each_selected(std::size_t count, auto is_selected, auto visit) {
  constexpr std::size_t kBatchSize = 256;
  std::array<std::uint8_t, kBatchSize> selections{};
  std::array<std::uint8_t, kBatchSize> offsets{};
  for (std::size_t first = 0; first < count; first += kBatchSize) {
    const std::size_t size = std::min(kBatchSize, count - first);
    std::uint8_t has_selection = 0;
    for (std::size_t offset = 0; offset < size; ++offset)
      has_selection |= selections[offset] = is_selected(first + offset) ? 1 : 0;
    if (has_selection == 0) continue;
    std::size_t selected_count = 0;
    for (std::size_t offset = 0; offset < size; selected_count += selections[offset++])
      offsets[selected_count] = static_cast<std::uint8_t>(offset);
    for (const std::uint8_t offset : std::span(offsets).first(selected_count))
      visit(LocalIndex(first + offset));
  }
}

void for_each_source(const SweepStates& states, auto visit) {
  for_each_selected(
      states.source_radii.size(),
      [radii = states.source_radii.data()](std::size_t index) { return radii[index] >= kMinSourceRadius; },
      visit);
}

std::span<ClosureValue> write_sources(SweepStates& states) {
  states.values.assign(states.blocks.size(), 0);
  for_each_source(states, [&](LocalIndex index) {
    states.values[index] = make_source_value(states.blocks[index], states.source_radii[index]);
  });
  return states.values;
}

}  // namespace

ClosureStep::ClosureStep(Regions& regions, SweepStates& states)
    : states_(states), closure_(regions, write_sources(states), states.flags) {}

std::uint64_t ClosureStep::run_step(CertificateRecorder& recorder) {
  recorder.start_round(JumpRule::kDistance);
  for_each_source(states_, [&](LocalIndex index) {
    if ((states_.flags[index] & kIsDuplicate) != 0) return;
    recorder.add_record(RecordKind::kSource, states_.blocks[index], widen_value(states_.values[index]));
  });
  const std::uint64_t raised_count = closure_.solve_equation();
  const std::uint8_t* flags = states_.flags.data();
  for (ClosureValue& value : states_.values) value &= (*flags++ & kHasRisen) != 0 ? UINT32_MAX : 0;
  return raised_count;
}

void record_risen_values(const SweepStates& states, CertificateRecorder& recorder) {
  for_each_selected(
      states.flags.size(),
      [flags = states.flags.data()](std::size_t index) {
        return (flags[index] & (kHasRisen | kIsDuplicate)) == kHasRisen;
      },
      [&](LocalIndex index) {
        recorder.add_record(RecordKind::kValue, states.blocks[index], widen_value(states.values[index]));
      });
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
