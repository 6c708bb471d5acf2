// `random`, `sink` and `cycle`. In each core, symbol 0 follows the cycle through all states and only state 0
// has kUniqueLabel. The distance to that label differs between any two states, so the core is minimal.
#include <algorithm>

#include "generate/families.h"
#include "generate/unrolled_generator.h"

namespace dfamin {
namespace {

constexpr Label kUniqueLabel = 2;
constexpr StateNumber kStatesPerUnreachableState = 50;
constexpr std::uint32_t kSinkPercent = 30;

class ShallowGenerator : public UnrolledGenerator {
 public:
  using UnrolledGenerator::UnrolledGenerator;

 private:
  /// Writes the targets of the symbols from 1.
  virtual void fill_other_targets(StateNumber core_state, RandomStream& random,
                                  std::span<StateNumber> targets) const = 0;

  Label fill_core_row(StateNumber core_state, std::span<StateNumber> targets) const final {
    RandomStream random = make_stream(StreamKind::kCoreState, core_state);
    targets[0] = get_successor(core_state);
    fill_other_targets(core_state, random, targets.subspan(1));
    return core_state == 0 ? kUniqueLabel : random.draw_uniform(kUniqueLabel);
  }
};

class RandomGenerator final : public ShallowGenerator {
  using ShallowGenerator::ShallowGenerator;

  void fill_other_targets(StateNumber, RandomStream& random, std::span<StateNumber> targets) const override {
    for (StateNumber& target : targets) target = random.draw_uniform64(get_minimal_state_count());
  }
};

class SinkGenerator final : public ShallowGenerator {
  using ShallowGenerator::ShallowGenerator;

  void fill_other_targets(StateNumber, RandomStream& random, std::span<StateNumber> targets) const override {
    const StateNumber core_size = get_minimal_state_count();
    const auto other_count = static_cast<std::uint32_t>(targets.size());
    for (StateNumber& target : targets) {
      const bool is_sink = random.draw_uniform(100 * other_count) < kSinkPercent * (other_count + 1);
      const StateNumber zipf_target = core_size - 1 - random.draw_zipf(core_size);
      target = is_sink ? 0 : zipf_target;
    }
  }
};

class CycleGenerator final : public ShallowGenerator {
  using ShallowGenerator::ShallowGenerator;

  void fill_other_targets(StateNumber core_state, RandomStream&,
                          std::span<StateNumber> targets) const override {
    std::ranges::fill(targets, get_successor(core_state));
  }
};

}  // namespace

std::unique_ptr<Generator> make_random_generator(const GeneratorOptions& options) {
  return std::make_unique<RandomGenerator>(options, options.state_count / kStatesPerUnreachableState);
}

std::unique_ptr<Generator> make_sink_generator(const GeneratorOptions& options) {
  return std::make_unique<SinkGenerator>(options);
}

std::unique_ptr<Generator> make_cycle_generator(const GeneratorOptions& options) {
  return std::make_unique<CycleGenerator>(options);
}

}  // namespace dfamin
