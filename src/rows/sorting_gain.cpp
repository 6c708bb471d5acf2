#include "rows/sorting_gain.h"

#include "base/sort.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::size_t kSparseSpacing = 8;
static_assert(kSparseSpacing * kSparseSpacing == kSampleSpacing);

}  // namespace

void PackedSize::add_piece(const PackedRows& rows) {
  constexpr StateCount kStatesPerLine = 16;
  Buffer<StateId> lines(rows.patch_targets.size());
  std::ranges::transform(rows.patch_targets, lines.begin(),
                         [](StateId target) { return target / kStatesPerLine; });
  row_count += rows.get_row_count();
  patch_count += lines.size();
  sort_distinct_keys(lines);
  line_count += lines.size();
}

void SortedSize::add_piece(const DenseRows& rows, std::span<const RowOffset> indexes) {
  patch_count += count_sparse_patches(rows, indexes, 1);
  sparse_patch_count += count_sparse_patches(rows, indexes, kSparseSpacing);
}

std::uint64_t SortedSize::extrapolate_patch_count() const {
  if (patch_count >= sparse_patch_count) return patch_count;
  const double ratio = static_cast<double>(patch_count) / static_cast<double>(sparse_patch_count);
  return static_cast<std::uint64_t>(ratio * ratio * static_cast<double>(patch_count));
}

std::uint64_t count_sparse_patches(const DenseRows& rows, std::span<const RowOffset> indexes,
                                   std::size_t spacing) {
  Buffer<RowOffset> sample;
  for (std::size_t index = 0; index < indexes.size(); index += spacing) sample.push_back(indexes[index]);
  PackedRows packed;
  pack_rows(rows, sample, packed);
  return packed.patch_targets.size() * indexes.size() / sample.size();
}

double estimate_sorting_gain(const PackedSize& unsorted, std::uint64_t sorted_patch_count) {
  const auto get_mean = [&](std::uint64_t count) {
    return static_cast<double>(count) / static_cast<double>(unsorted.row_count);
  };
  return compute_sorting_gain(get_mean(unsorted.patch_count), get_mean(unsorted.line_count),
                              get_mean(sorted_patch_count));
}

bool is_renumbering_profitable(const PackedSize& unsorted, std::uint64_t sorted_patch_count,
                               std::uint32_t symbol_count) {
  return estimate_sorting_gain(unsorted, sorted_patch_count) >= get_renumbering_cost(symbol_count);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
