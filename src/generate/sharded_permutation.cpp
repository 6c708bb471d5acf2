#include "generate/sharded_permutation.h"

#include <algorithm>

namespace dfamin {

ShardedPermutation::ShardedPermutation(StateNumber size, RandomStream random)
    : full_window_count_(size / kWindowSize) {
  for (StateNumber worker = 0; worker < kWorkerCount; ++worker)
    first_images_[worker] = size / kWorkerCount * worker + std::min(worker, size % kWorkerCount);
  for (StateId index = 0; index < kFullTableCount; ++index) tables_[index] = draw_table(kWindowSize, random);
  tables_.back() = draw_table(get_low_bits(size % kWindowSize), random);
}

StateNumber ShardedPermutation::get_preimage(StateNumber value) const {
  const std::size_t worker = std::ranges::upper_bound(first_images_, value) - first_images_.begin() - 1;
  const StateNumber index = value - first_images_[worker];
  const StateNumber window = index / kStatesPerWorker;
  return window * kWindowSize +
         get_table(window).offsets[worker * kStatesPerWorker + index % kStatesPerWorker];
}

ShardedPermutation::WindowTable ShardedPermutation::draw_table(StateId window_size,
                                                               RandomStream& random) const {
  std::vector<StateId> workers(window_size);
  for (StateId offset = 0; offset < window_size; ++offset) {
    workers[offset] = offset % kWorkerCount;
    std::swap(workers[offset], workers[random.draw_uniform(offset + 1)]);
  }
  WindowTable table{std::vector<StateNumber>(window_size), std::vector<StateId>(kWindowSize)};
  std::array<StateId, kWorkerCount> state_counts{};
  for (StateId offset = 0; offset < window_size; ++offset) {
    const StateId worker = workers[offset];
    const StateId index = state_counts[worker]++;
    table.images[offset] = first_images_[worker] + index;
    table.offsets[worker * kStatesPerWorker + index] = offset;
  }
  return table;
}

}  // namespace dfamin
