#pragma once

#include <span>

#include "generate/generator.h"
#include "generate/permutation.h"
#include "generate/random_stream.h"

namespace dfamin {

/// Expands a minimal *core* automaton to the requested size, and scrambles the numbering.
///
/// The core has an edge from each state q to q + 1, and from the last state to 0. That cycle is unrolled:
/// index i is a copy of core state i mod core_size, and has an edge to i + 1, so all copies are reachable
/// from index 0. Other edges lead to a random copy of their target, but always to the first copy of state 0,
/// which can therefore be a hot target. The minimal automaton is the core.
class UnrolledGenerator : public Generator {
 public:
  /// The last `unreachable_count` indexes get random rows, and no edge from the others.
  explicit UnrolledGenerator(const GeneratorOptions& options, StateNumber unreachable_count = 0);

  Shape get_shape() const final { return shape_; }
  StateNumber get_minimal_state_count() const final { return core_size_; }

 protected:
  StateNumber get_successor(StateNumber core_state) const {
    return core_state + 1 == core_size_ ? 0 : core_state + 1;
  }

  enum class StreamKind : std::uint64_t { kCoreState, kLayer, kIndex, kPermutation };
  RandomStream make_stream(StreamKind kind, StateNumber key) const {
    return {seed_, static_cast<std::uint64_t>(kind), key};
  }

 private:
  /// Writes the targets of `core_state`, one of which is get_successor(core_state). Returns its label.
  virtual Label fill_core_row(StateNumber core_state, std::span<StateNumber> targets) const = 0;

  void fill_rows(StateNumber first_state, DenseRows64& rows) const final;
  Label fill_unscrambled_row(StateNumber index, std::span<StateNumber> targets) const;

  Shape shape_;
  std::uint64_t seed_;
  StateNumber reachable_count_;
  StateNumber core_size_;
  Permutation permutation_;  ///< From indexes to states.
};

}  // namespace dfamin
