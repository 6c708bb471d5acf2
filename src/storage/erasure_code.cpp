#include "storage/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <stdexcept>
#include <vector>

namespace dfamin::storage {
namespace {

using Matrix = std::vector<unsigned char>;

/// The factor of data fragment `column` in fragment `row`.
unsigned char get_coefficient(unsigned row, unsigned column, unsigned data_count) {
  if (data_count == 1 || row == column) return 1;
  return row < data_count ? 0 : gf_inv(row ^ column);
}

/// Returns the matrix that maps `sources` to the data fragments.
Matrix invert_sources(std::span<const SourceFragment> sources) {
  const unsigned data_count = sources.size();
  Matrix matrix;
  for (const SourceFragment& source : sources) {
    for (unsigned column = 0; column < data_count; ++column) {
      matrix.push_back(get_coefficient(source.index, column, data_count));
    }
  }
  Matrix inverse(matrix.size());
  if (gf_invert_matrix(matrix.data(), inverse.data(), data_count) != 0) {
    throw std::invalid_argument("source fragment indexes are not distinct");
  }
  return inverse;
}

}  // namespace

void compute_fragments(std::span<const SourceFragment> sources, std::span<const TargetFragment> targets,
                       std::size_t size) {
  if (targets.empty() || size == 0) return;
  const unsigned data_count = sources.size();
  const Matrix inverse = invert_sources(sources);
  Matrix coefficients(targets.size() * data_count);
  std::vector<unsigned char*> outputs;
  for (std::size_t row = 0; row < targets.size(); ++row) {
    outputs.push_back(reinterpret_cast<unsigned char*>(targets[row].data));
    for (unsigned term = 0; term < data_count; ++term) {
      const unsigned char factor = get_coefficient(targets[row].index, term, data_count);
      for (unsigned column = 0; column < data_count; ++column) {
        coefficients[row * data_count + column] ^= gf_mul(factor, inverse[term * data_count + column]);
      }
    }
  }
  std::vector<unsigned char*> inputs;
  for (const SourceFragment& source : sources) {
    inputs.push_back(reinterpret_cast<unsigned char*>(const_cast<std::byte*>(source.data)));
  }
  Matrix tables(kTableBytesPerCoefficient * coefficients.size());
  ec_init_tables(data_count, targets.size(), coefficients.data(), tables.data());
  ec_encode_data(size, data_count, targets.size(), tables.data(), inputs.data(), outputs.data());
}

}  // namespace dfamin::storage
