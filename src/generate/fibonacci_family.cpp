// `fibonacci`: all symbols follow one cycle, whose labels are a prefix of the Fibonacci word. Two positions
// can agree on a constant fraction of the cycle, so Moore's algorithm needs about as many rounds as there are
// states.
//
// The core is minimal unless its labels are a power of a shorter word. The only such prefixes are the squares
// of 3, 5, 8, 13, ... letters, and in those the last label is inverted.
#include <algorithm>
#include <vector>

#include "generate/families.h"
#include "generate/unrolled_generator.h"

namespace dfamin {
namespace {

class FibonacciGenerator final : public UnrolledGenerator {
 public:
  explicit FibonacciGenerator(const GeneratorOptions& options) : UnrolledGenerator(options) {
    const StateNumber core_size = get_minimal_state_count();
    while (fibonacci_numbers_.back() < core_size) {
      const std::uint64_t last = fibonacci_numbers_.back();
      if (last > 2 && 2 * last == core_size) inverted_state_ = core_size - 1;
      fibonacci_numbers_.push_back(last + fibonacci_numbers_[fibonacci_numbers_.size() - 2]);
    }
  }

 private:
  /// A letter is the last digit of its index in Zeckendorf's representation.
  Label fill_core_row(StateNumber core_state, std::span<StateNumber> targets) const override {
    std::ranges::fill(targets, get_successor(core_state));
    std::uint64_t remainder = core_state;
    for (std::size_t index = fibonacci_numbers_.size() - 1; index > 0; --index) {
      if (remainder >= fibonacci_numbers_[index]) remainder -= fibonacci_numbers_[index];
    }
    return static_cast<Label>(core_state == inverted_state_ ? 1 - remainder : remainder);
  }

  std::vector<std::uint64_t> fibonacci_numbers_{1, 2};
  StateNumber inverted_state_ = kStateNumberLimit;
};

}  // namespace

std::unique_ptr<Generator> make_fibonacci_generator(const GeneratorOptions& options) {
  return std::make_unique<FibonacciGenerator>(options);
}

}  // namespace dfamin
