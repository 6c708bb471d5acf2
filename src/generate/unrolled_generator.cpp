#include "generate/unrolled_generator.h"

#include "generate/families.h"

namespace dfamin {

UnrolledGenerator::UnrolledGenerator(const GeneratorOptions& options, StateNumber unreachable_count)
    : shape_{options.state_count, options.symbol_count, 0},
      seed_(options.seed),
      reachable_count_(options.state_count - unreachable_count),
      core_size_(reduce_state_count(reachable_count_, options.reduction)),
      permutation_(options.state_count, make_stream(StreamKind::kPermutation, 0)) {
  shape_.start_state = permutation_.get_image(0);
}

void UnrolledGenerator::fill_rows(StateNumber first_state, DenseRows64& rows) const {
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    rows.labels[row] = fill_unscrambled_row(permutation_.get_preimage(first_state + row), rows.get_row(row));
    for (StateNumber& target : rows.get_row(row)) target = permutation_.get_image(target);
  }
}

Label UnrolledGenerator::fill_unscrambled_row(StateNumber index, std::span<StateNumber> targets) const {
  const StateNumber core_size = core_size_;
  const StateNumber core_state = index % core_size;
  const Label label = fill_core_row(core_state, targets);
  RandomStream random = make_stream(StreamKind::kIndex, index);
  if (index >= reachable_count_) {
    for (StateNumber& target : targets) target = random.draw_uniform64(shape_.state_count);
    return label;
  }
  const StateNumber successor = index + 1 < reachable_count_ ? get_successor(core_state) : kStateNumberLimit;
  const StateNumber full_copy_count = reachable_count_ / core_size;
  const StateNumber partial_copy_size = reachable_count_ % core_size;
  for (StateNumber& target : targets) {
    const StateNumber copy_count = target == 0 ? 1 : full_copy_count + (target < partial_copy_size ? 1 : 0);
    target = target == successor ? index + 1 : target + random.draw_uniform64(copy_count) * core_size;
  }
  return label;
}

}  // namespace dfamin
