// The arithmetic of JumpRule::kPathHash, modulo kPathHashModulus.
#pragma once

#include "automaton/certificate.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The value of a node is `sum` + kPathHashMultiplier^`length` * (the value of `next`).
struct HashLink {
  static HashLink make_empty(StateId node) { return {node, 0, 0}; }
  static HashLink make_final(std::uint64_t value) { return {kNoState, 0, value}; }
  static HashLink make_step(std::uint64_t addend, StateId next) { return {next, 1, addend}; }

  bool is_final() const { return next == kNoState; }

  void append_path(const HashLink& suffix) {
    if (suffix.sum != 0) add_suffix_sum(suffix.sum);
    next = suffix.next;
    length = is_final() ? 0 : length + suffix.length;
  }

  /// The multiplier has the order 2^61 - 2, so any smaller `length` gives one solution.
  void close_cycle();

  void add_suffix_sum(std::uint64_t suffix_sum);

  PackedId next;
  PackedUint64 length;  ///< Compresses well, unlike its power. It may include several passes around a cycle.
  PackedUint64 sum;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
