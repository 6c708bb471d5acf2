// `counter`, `literal` and `layered`. Each core is cut into chains of `depth` states; the last may be
// shorter. The *layer* of a state is its distance to the end of its chain. Only layer 0 has nonzero labels,
// one for each chain, and no edge descends more than one layer. So Moore's algorithm splits layer r in round
// r. The core is minimal: the word that follows a state's chain to its end leads no other state to that
// label.
#include <algorithm>

#include "generate/families.h"
#include "generate/unrolled_generator.h"

namespace dfamin {
namespace {

class DeepGenerator : public UnrolledGenerator {
 public:
  explicit DeepGenerator(const GeneratorOptions& options)
      : UnrolledGenerator(options),
        depth_(std::min<StateNumber>(options.depth, get_minimal_state_count())),
        full_chain_count_(get_minimal_state_count() / depth_),
        partial_chain_size_(get_minimal_state_count() % depth_) {
    require_label_count(options, full_chain_count_ + (partial_chain_size_ > 0 ? 1 : 0));
  }

 protected:
  StateNumber get_top_layer() const { return depth_ - 1; }
  StateNumber get_chain_start(StateNumber core_state) const { return core_state - core_state % depth_; }

  StateNumber draw_state(StateNumber layer, RandomStream& random) const {
    return get_chain_end(random.draw_uniform64(full_chain_count_ + (layer < partial_chain_size_ ? 1 : 0))) -
           layer;
  }

 private:
  /// Writes the targets of a state with `layer` > 0.
  virtual void fill_inner_row(StateNumber core_state, StateNumber layer, RandomStream& random,
                              std::span<StateNumber> targets) const = 0;

  StateNumber get_chain_end(std::uint64_t chain) const {
    return std::min<std::uint64_t>((chain + 1) * depth_, get_minimal_state_count()) - 1;
  }

  Label fill_core_row(StateNumber core_state, std::span<StateNumber> targets) const final {
    RandomStream random = make_stream(StreamKind::kCoreState, core_state);
    const StateNumber chain = core_state / depth_;
    if (const StateNumber layer = get_chain_end(chain) - core_state; layer > 0) {
      fill_inner_row(core_state, layer, random, targets);
      return 0;
    }
    for (StateNumber& target : targets) target = draw_state(get_top_layer(), random);
    targets[0] = get_successor(core_state);
    return static_cast<Label>(chain + 1);
  }

  StateNumber depth_;
  StateNumber full_chain_count_;
  StateNumber partial_chain_size_;
};

/// The last symbol resets to the start of a random chain, and the others advance.
class CounterGenerator final : public DeepGenerator {
  using DeepGenerator::DeepGenerator;

  void fill_inner_row(StateNumber core_state, StateNumber, RandomStream& random,
                      std::span<StateNumber> targets) const override {
    std::ranges::fill(targets, core_state + 1);
    if (targets.size() > 1) targets.back() = draw_state(get_top_layer(), random);
  }
};

/// One random symbol advances. The others restart the chain or, at its start, select another chain.
class LiteralGenerator final : public DeepGenerator {
  using DeepGenerator::DeepGenerator;

  void fill_inner_row(StateNumber core_state, StateNumber layer, RandomStream& random,
                      std::span<StateNumber> targets) const override {
    if (layer == get_top_layer()) {
      for (StateNumber& target : targets) target = draw_state(layer, random);
    } else {
      std::ranges::fill(targets, get_chain_start(core_state));
    }
    targets[random.draw_uniform64(targets.size())] = core_state + 1;
  }
};

/// Half of the symbols descend, and the others lead back to any layer from this one up. One symbol, which
/// varies by layer, stays in the chain; all others select a random chain. The target's layer depends only on
/// the symbol and the source's layer, so that even exact distances do not split a layer.
class LayeredGenerator final : public DeepGenerator {
  using DeepGenerator::DeepGenerator;

  void fill_inner_row(StateNumber core_state, StateNumber layer, RandomStream& random,
                      std::span<StateNumber> targets) const override {
    RandomStream layer_random = make_stream(StreamKind::kLayer, layer);
    for (StateNumber& target : targets) {
      const StateNumber back_distance = 1 + layer_random.draw_uniform64(get_top_layer() - layer + 1);
      target = draw_state(layer - 1 + layer_random.draw_uniform(2) * back_distance, random);
    }
    targets[layer_random.draw_uniform64(targets.size())] = core_state + 1;
  }
};

}  // namespace

std::unique_ptr<Generator> make_counter_generator(const GeneratorOptions& options) {
  return std::make_unique<CounterGenerator>(options);
}

std::unique_ptr<Generator> make_literal_generator(const GeneratorOptions& options) {
  return std::make_unique<LiteralGenerator>(options);
}

std::unique_ptr<Generator> make_layered_generator(const GeneratorOptions& options) {
  return std::make_unique<LayeredGenerator>(options);
}

}  // namespace dfamin
