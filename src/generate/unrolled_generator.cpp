#include "generate/unrolled_generator.h"

#include "generate/families.h"

namespace dfamin {

UnrolledGenerator::UnrolledGenerator(const GeneratorOptions& options, StateId unreachable_count)
    : shape_{options.state_count, options.symbol_count, 0},
      seed_(options.seed),
      reachable_count_(options.state_count - unreachable_count),
      core_size_(reduce_state_count(reachable_count_, options.reduction)),
      permutation_(options.state_count, make_stream(StreamKind::kPermutation, 0)) {
  shape_.start_state = permutation_.get_image(0);
}

void UnrolledGenerator::fill_rows(StateId first_state, DenseRows& rows) const {
  for (StateId row = 0; row < rows.get_row_count(); ++row) {
    rows.labels[row] = fill_unscrambled_row(permutation_.get_preimage(first_state + row), rows.get_row(row));
    for (StateId& target : rows.get_row(row)) target = permutation_.get_image(target);
  }
}

Label UnrolledGenerator::fill_unscrambled_row(StateId index, std::span<StateId> targets) const {
  const StateId core_size = core_size_;
  const StateId core_state = index % core_size;
  const Label label = fill_core_row(core_state, targets);
  RandomStream random = make_stream(StreamKind::kIndex, index);
  if (index >= reachable_count_) {
    for (StateId& target : targets) target = random.draw_uniform(shape_.state_count);
    return label;
  }
  const StateId successor = index + 1 < reachable_count_ ? get_successor(core_state) : kNoState;
  const StateId full_copy_count = reachable_count_ / core_size;
  const StateId partial_copy_size = reachable_count_ % core_size;
  for (StateId& target : targets) {
    const StateId copy_count = target == 0 ? 1 : full_copy_count + (target < partial_copy_size ? 1 : 0);
    target = target == successor ? index + 1 : target + random.draw_uniform(copy_count) * core_size;
  }
  return label;
}

}  // namespace dfamin
