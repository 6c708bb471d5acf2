#pragma once

#include "refine/closure/regions.h"
#include "refine/closure/unit_exchange.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Solves the equation of closure_value.h once. Throws ScratchError.
class Closure {
 public:
  /// `values` has source(x) of each local state, whose length must not exceed the radius of x. In `flags`,
  /// which are sets of StateFlag, kIsAlone marks the singletons, and kIsKnownAlone is as the earlier closures
  /// on `regions` have left it. That flag only saves messages, so new Regions give the same solution after a
  /// recovery.
  Closure(Regions& regions, std::span<ClosureValue> values, std::span<std::uint8_t> flags);

  /// Collective, and optional. Calls `exchange_messages(messages)`, and lets the sources travel with those if
  /// all ranks have the memory. It commits to nothing: the caller may still omit solve_equation.
  void send_sources_with(Outbox<std::byte>& messages, MessageExchange exchange_messages);

  /// Collective: at most three exchanges if the sources have traveled, and more if memory is short. Replaces
  /// `values` by the solution, and sets kHasRisen where that differs from the source. Returns how often the
  /// regions of all ranks have raised one of their members, which does not depend on the ranks.
  std::uint64_t solve_equation();

 private:
  /// Returns the number of records.
  std::uint64_t send_sources();

  RegionIndex& index_;
  std::span<ClosureValue> values_;
  std::span<std::uint8_t> flags_;
  UnitExchange sources_;
  bool has_sent_sources_ = false;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
