// Test automata whose minimal size is known by construction (docs/reference/generators.md).
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "automaton/types.h"

namespace dfamin {

inline constexpr double kMaxReduction = 1000;

enum class StateNumbering : std::uint8_t {
  kNative,  ///< The family's own.
  kBreadthFirst,
  kDepthFirst,
  kInterleaved,  ///< Breadth-first on parallel workers, which take blocks of numbers in turn.
  kHashed,
  kSharded,  ///< Workers own the states by hash, and each has one range of numbers.
};

/// By the names that users give them.
const std::map<std::string, StateNumbering>& get_state_numberings();

using DenseRows64 = BasicDenseRows<StateNumber>;

/// Equal options give the same automaton on every machine.
struct GeneratorOptions {
  std::string family;  ///< One of list_families().
  StateNumber state_count = 0;
  std::uint32_t symbol_count = 64;  ///< At least 4 for `ids`, `mixed` and `product`.
  std::uint64_t seed = 1;
  /// The approximate ratio of reachable states to minimal states: 1 (exactly none merge) to kMaxReduction.
  double reduction = 1.03;
  /// The layer count of `counter`, `literal` and `layered`. Limited to the minimal state count.
  /// In `mixed`, the length of the longest rules. In `product`, that of the repeat.
  std::uint32_t depth = 1000;
  StateNumbering numbering = StateNumbering::kNative;
  /// What the tables that grow with `state_count` may take. Does not change the automaton.
  std::uint64_t memory_limit_bytes = std::numeric_limits<std::uint64_t>::max();
};

/// Computes any range of rows of one automaton. Thread-safe.
class Generator {
 public:
  virtual ~Generator() = default;

  virtual Shape get_shape() const = 0;
  virtual StateNumber get_minimal_state_count() const = 0;

  /// Overwrites `rows` and reuses its memory. Requires `first_state + row_count <= state_count`.
  void generate_rows(StateNumber first_state, std::size_t row_count, DenseRows64& rows) const;
  /// Also requires a `state_count` that fits 32-bit IDs.
  void generate_rows(StateNumber first_state, std::size_t row_count, DenseRows32& rows) const;

  /// Returns all rows at once.
  Automaton32 generate_automaton() const;

 private:
  /// `rows` already has its final, nonzero size.
  virtual void fill_rows(StateNumber first_state, DenseRows64& rows) const = 0;
};

std::vector<std::string> list_families();

/// Throws InvalidInputError if an option is out of range.
std::unique_ptr<Generator> make_generator(const GeneratorOptions& options);

}  // namespace dfamin
