#include "generate/numbering.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/errors.h"
#include "base/units.h"
#include "generate/permutation.h"
#include "generate/sharded_permutation.h"

namespace dfamin {
namespace {

constexpr unsigned kWorkerCount = 16;
constexpr StateId kWorkerBlockSize = 64;
constexpr std::uint64_t kHashStreamKey = ~std::uint64_t{0};

/// A permutation in two tables, with the interface of Permutation.
class StoredPermutation {
 public:
  explicit StoredPermutation(std::vector<StateId> preimages)
      : preimages_(std::move(preimages)), images_(preimages_.size()) {
    for (StateId image = 0; image < preimages_.size(); ++image) images_[preimages_[image]] = image;
  }

  StateId get_image(StateId value) const { return images_[value]; }
  StateId get_preimage(StateId value) const { return preimages_[value]; }

 private:
  std::vector<StateId> preimages_;
  std::vector<StateId> images_;
};

template <typename StateMap>
class RenumberedGenerator final : public Generator {
 public:
  RenumberedGenerator(std::unique_ptr<Generator> original, StateMap state_map)
      : original_(std::move(original)), state_map_(std::move(state_map)) {}

  Shape get_shape() const override {
    Shape shape = original_->get_shape();
    shape.start_state = state_map_.get_image(shape.start_state);
    return shape;
  }
  StateId get_minimal_state_count() const override { return original_->get_minimal_state_count(); }

 private:
  void fill_rows(StateId first_state, DenseRows& rows) const override {
    DenseRows original_row;
    for (StateId row = 0; row < rows.get_row_count(); ++row) {
      original_->generate_rows(state_map_.get_preimage(first_state + row), 1, original_row);
      rows.labels[row] = original_row.labels[0];
      std::ranges::transform(original_row.targets, rows.get_row(row).begin(),
                             [&](StateId target) { return state_map_.get_image(target); });
    }
  }

  std::unique_ptr<Generator> original_;
  StateMap state_map_;  ///< From the original states to the new ones.
};

/// Lists the states in the order in which a search from the start state discovers them.
class Traversal {
 public:
  explicit Traversal(const Generator& generator)
      : generator_(generator), is_listed_(generator.get_shape().state_count) {
    order_.reserve(is_listed_.size());
    list_state(generator.get_shape().start_state);
  }

  std::vector<StateId> list_breadth_first() && {
    for (std::size_t head = 0; head < order_.size(); ++head) {
      for (const StateId target : generate_targets(order_[head])) list_state(target);
    }
    return append_unreachable_states();
  }

  std::vector<StateId> list_depth_first() && {
    std::vector<StateId> stack = order_;
    stack.reserve(is_listed_.size());
    while (!stack.empty()) {
      const std::span<const StateId> targets = generate_targets(stack.back());
      const auto child = std::ranges::find_if(targets, [&](StateId target) { return !is_listed_[target]; });
      if (child == targets.end()) {
        stack.pop_back();
      } else {
        list_state(*child);
        stack.push_back(*child);
      }
    }
    return append_unreachable_states();
  }

 private:
  std::span<const StateId> generate_targets(StateId state) {
    generator_.generate_rows(state, 1, row_);
    return row_.targets;
  }

  void list_state(StateId state) {
    if (is_listed_[state]) return;
    is_listed_[state] = true;
    order_.push_back(state);
  }

  std::vector<StateId> append_unreachable_states() {
    for (StateId state = 0; state < is_listed_.size(); ++state) list_state(state);
    return std::move(order_);
  }

  const Generator& generator_;
  std::vector<bool> is_listed_;
  std::vector<StateId> order_;
  DenseRows row_;
};

/// Models a parallel compiler: a hash assigns each state to a worker, and each worker numbers its states in
/// the given `order`. The workers take turns at blocks of kWorkerBlockSize numbers.
std::vector<StateId> interleave_workers(const std::vector<StateId>& order, std::uint64_t seed) {
  const auto get_worker = [seed](StateId state) {
    return RandomStream(seed, state).draw_uniform(kWorkerCount);
  };
  std::vector<StateId> interleaved;
  interleaved.reserve(order.size());
  std::array<std::size_t, kWorkerCount> cursors{};
  for (unsigned worker = 0; interleaved.size() < order.size(); worker = (worker + 1) % kWorkerCount) {
    const std::size_t block_end = interleaved.size() + kWorkerBlockSize;
    for (std::size_t& index = cursors[worker]; index < order.size() && interleaved.size() < block_end;
         ++index) {
      if (get_worker(order[index]) == worker) interleaved.push_back(order[index]);
    }
  }
  return interleaved;
}

std::vector<StateId> list_states(const Generator& generator, const GeneratorOptions& options) {
  const std::uint64_t required_bytes = kTraversalBytesPerState * options.state_count;
  if (required_bytes > options.memory_limit_bytes) {
    throw InvalidInputError(fmt::format(
        "this numbering traverses all {} states, even for one part, and needs {} of memory, but only {} are "
        "available; the native, hashed and sharded numberings need none",
        format_count(options.state_count), format_bytes(required_bytes),
        format_bytes(options.memory_limit_bytes)));
  }
  if (options.numbering == StateNumbering::kDepthFirst) return Traversal(generator).list_depth_first();
  std::vector<StateId> order = Traversal(generator).list_breadth_first();
  if (options.numbering == StateNumbering::kInterleaved) return interleave_workers(order, options.seed);
  return order;
}

}  // namespace

std::unique_ptr<Generator> renumber_states(std::unique_ptr<Generator> generator,
                                           const GeneratorOptions& options) {
  if (options.numbering == StateNumbering::kNative) return generator;
  if (options.numbering == StateNumbering::kHashed) {
    return std::make_unique<RenumberedGenerator<Permutation>>(
        std::move(generator), Permutation(options.state_count, RandomStream(options.seed, kHashStreamKey)));
  }
  if (options.numbering == StateNumbering::kSharded) {
    return std::make_unique<RenumberedGenerator<ShardedPermutation>>(
        std::move(generator),
        ShardedPermutation(options.state_count, RandomStream(options.seed, kHashStreamKey)));
  }
  StoredPermutation permutation(list_states(*generator, options));
  return std::make_unique<RenumberedGenerator<StoredPermutation>>(std::move(generator),
                                                                  std::move(permutation));
}

}  // namespace dfamin
