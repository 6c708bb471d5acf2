// Automata in memory, and the errors of the library.
#pragma once

#include <cstdint>
#include <span>
#include <stdexcept>
#include <vector>

#pragma GCC visibility push(default)
namespace dfamin {
inline namespace abi1 {

/// An argument or an input file is invalid. The message names the file and the state.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// A stop was requested.
class CancelledError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// What all parts of an automaton have in common.
struct TableShape {
  std::uint32_t state_count = 0;   ///< 1 to 4,294,967,294.
  std::uint32_t symbol_count = 0;  ///< 1 to 4,096.
  std::uint32_t start_state = 0;

  bool operator==(const TableShape&) const = default;
};

/// A complete deterministic automaton. Two states are equivalent if every word leads them to equal labels.
struct Table {
  TableShape shape;
  std::vector<std::uint32_t> labels;   ///< One per state.
  std::vector<std::uint32_t> targets;  ///< `symbol_count` per state.

  std::uint32_t get_target(std::uint32_t state, std::uint32_t symbol) const {
    return targets[std::size_t{state} * shape.symbol_count + symbol];
  }

  bool operator==(const Table&) const = default;
};

/// Returns the digest that `dfamin info` prints for `table`. Throws InputError.
std::uint64_t compute_digest(const Table& table);

}  // namespace abi1
}  // namespace dfamin
#pragma GCC visibility pop
