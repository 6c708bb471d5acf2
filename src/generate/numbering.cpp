#include "generate/numbering.h"

#include <algorithm>
#include <array>

#include "generate/families.h"
#include "generate/permutation.h"
#include "generate/sharded_permutation.h"

namespace dfamin {
namespace {

constexpr unsigned kWorkerCount = 16;
constexpr StateNumber kWorkerBlockSize = 64;
constexpr std::uint64_t kHashStreamKey = ~std::uint64_t{0};

/// A permutation in two tables, with the interface of Permutation.
template <typename Id>
class StoredPermutation {
 public:
  explicit StoredPermutation(std::vector<Id> preimages)
      : preimages_(std::move(preimages)), images_(preimages_.size()) {
    for (StateNumber image = 0; image < preimages_.size(); ++image) images_[preimages_[image]] = image;
  }

  StateNumber get_image(StateNumber value) const { return images_[value]; }
  StateNumber get_preimage(StateNumber value) const { return preimages_[value]; }

 private:
  std::vector<Id> preimages_;
  std::vector<Id> images_;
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
  StateNumber get_minimal_state_count() const override { return original_->get_minimal_state_count(); }

 private:
  void fill_rows(StateNumber first_state, DenseRows64& rows) const override {
    DenseRows64 original_row;
    for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
      original_->generate_rows(state_map_.get_preimage(first_state + row), 1, original_row);
      rows.labels[row] = original_row.labels[0];
      std::ranges::transform(original_row.targets, rows.get_row(row).begin(),
                             [&](StateNumber target) { return state_map_.get_image(target); });
    }
  }

  std::unique_ptr<Generator> original_;
  StateMap state_map_;  ///< From the original states to the new ones.
};

/// Lists the states in the order in which a search from the start state discovers them.
template <typename Id>
class Traversal {
 public:
  explicit Traversal(const Generator& generator)
      : generator_(generator), is_listed_(generator.get_shape().state_count) {
    order_.reserve(is_listed_.size());
    list_state(generator.get_shape().start_state);
  }

  std::vector<Id> list_breadth_first() && {
    for (std::size_t head = 0; head < order_.size(); ++head) {
      for (const StateNumber target : generate_targets(order_[head])) list_state(target);
    }
    return append_unreachable_states();
  }

  std::vector<Id> list_depth_first() && {
    std::vector<Id> stack = order_;
    stack.reserve(is_listed_.size());
    while (!stack.empty()) {
      const std::span<const StateNumber> targets = generate_targets(stack.back());
      const auto child =
          std::ranges::find_if(targets, [&](StateNumber target) { return !is_listed_[target]; });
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
  std::span<const StateNumber> generate_targets(StateNumber state) {
    generator_.generate_rows(state, 1, row_);
    return row_.targets;
  }

  void list_state(StateNumber state) {
    if (is_listed_[state]) return;
    is_listed_[state] = true;
    order_.push_back(state);
  }

  std::vector<Id> append_unreachable_states() {
    for (StateNumber state = 0; state < is_listed_.size(); ++state) list_state(state);
    return std::move(order_);
  }

  const Generator& generator_;
  std::vector<bool> is_listed_;
  std::vector<Id> order_;
  DenseRows64 row_;
};

/// Models a parallel compiler: a hash assigns each state to a worker, and each worker numbers its states in
/// the given `order`. The workers take turns at blocks of kWorkerBlockSize numbers.
template <typename Id>
std::vector<Id> interleave_workers(const std::vector<Id>& order, std::uint64_t seed) {
  const auto get_worker = [seed](StateNumber state) {
    return RandomStream(seed, state).draw_uniform(kWorkerCount);
  };
  std::vector<Id> interleaved;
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

/// The tables have elements of type `Id`.
template <typename Id>
std::unique_ptr<Generator> renumber_by_traversal(std::unique_ptr<Generator> generator,
                                                 const GeneratorOptions& options) {
  constexpr std::uint64_t kBytesPerState = 2 * sizeof(Id) + 1;  // Two tables of states, and a bit set.
  require_table_memory(options, kBytesPerState * options.state_count,
                       "this numbering traverses all states, unlike the native, hashed and sharded ones");
  std::vector<Id> order = options.numbering == StateNumbering::kDepthFirst
                              ? Traversal<Id>(*generator).list_depth_first()
                              : Traversal<Id>(*generator).list_breadth_first();
  if (options.numbering == StateNumbering::kInterleaved) order = interleave_workers(order, options.seed);
  return std::make_unique<RenumberedGenerator<StoredPermutation<Id>>>(
      std::move(generator), StoredPermutation<Id>(std::move(order)));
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
  return get_id_width(options.state_count) == IdWidth::k32
             ? renumber_by_traversal<std::uint32_t>(std::move(generator), options)
             : renumber_by_traversal<std::uint64_t>(std::move(generator), options);
}

}  // namespace dfamin
