#pragma once

#include "refine/certificate/certificate_recorder.h"
#include "refine/closure/closure.h"
#include "refine/sweep_states.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The closure of a sweep round, whose sources are the blocks that the last split created.
class ClosureStep {
 public:
  /// Sets `states.values` to the sources.
  ClosureStep(Regions& regions, SweepStates& states);

  /// See Closure::send_sources_with.
  void send_sources_with(Outbox<std::byte>& messages, MessageExchange exchange_messages) {
    closure_.send_sources_with(messages, exchange_messages);
  }

  /// Collective. Sets `states.values` and kHasRisen, and gives `recorder` the sources. Returns the
  /// result of Closure::solve_equation.
  std::uint64_t run_step(CertificateRecorder& recorder);

 private:
  SweepStates& states_;
  Closure closure_;
};

/// After the split of the round, gives `recorder` the values that have risen.
void record_risen_values(const SweepStates& states, CertificateRecorder& recorder);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
