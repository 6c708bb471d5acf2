// Test automata whose minimal size is known by construction (docs/generators.md).
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "automaton/types.h"

namespace dfamin {

inline constexpr double kMaxReduction = 1000;

/// Equal options give the same automaton on every machine.
struct GeneratorOptions {
  std::string family;  ///< One of list_families().
  StateId state_count = 0;
  std::uint32_t symbol_count = 64;  ///< At least 4 for `ids`.
  std::uint64_t seed = 1;
  /// The approximate ratio of reachable states to minimal states: 1 (exactly none merge) to kMaxReduction.
  double reduction = 1.03;
  /// The layer count of `counter`, `literal` and `layered`. Limited to the minimal state count.
  StateId depth = 1000;
};

/// Computes any range of rows of one automaton, in memory that has a fixed bound. Thread-safe.
class Generator {
 public:
  virtual ~Generator() = default;

  virtual Shape get_shape() const = 0;
  virtual StateId get_minimal_state_count() const = 0;

  /// Overwrites `rows` and reuses its memory. Requires `first_state + row_count <= state_count`.
  void generate_rows(StateId first_state, StateId row_count, DenseRows& rows) const;

  /// Returns all rows at once.
  Automaton generate_automaton() const;

 private:
  /// `rows` already has its final, nonzero size.
  virtual void fill_rows(StateId first_state, DenseRows& rows) const = 0;
};

std::vector<std::string> list_families();

/// Throws InvalidInputError if an option is out of range.
std::unique_ptr<Generator> make_generator(const GeneratorOptions& options);

}  // namespace dfamin
