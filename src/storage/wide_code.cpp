#include "storage/wide_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <stdexcept>
#include <vector>

namespace dfamin::storage {
namespace {

/// A polynomial `low + high * y` over ISA-L's GF(256), modulo the irreducible `y^2 + y + kModulusConstant`.
using Symbol = std::uint16_t;
constexpr unsigned char kModulusConstant = 0x20;
constexpr unsigned kGroupOrder = UINT16_MAX;

/// The tables of a pass and one block of each source stay in the processor's cache.
constexpr std::size_t kTargetsPerPass = 12;
constexpr std::size_t kMinBlockSize = 512;

/// Returns the matrix over GF(256) that multiplies the low and the high byte of a symbol by `factor`.
std::array<std::array<unsigned char, 2>, 2> make_matrix(Symbol factor) {
  const unsigned char low = factor;
  const unsigned char high = factor >> 8;
  return {{{low, gf_mul(kModulusConstant, high)}, {high, static_cast<unsigned char>(low ^ high)}}};
}

class LogarithmTable {
 public:
  LogarithmTable() {
    for (Symbol generator = 1 << 8; !fill_tables(generator);) ++generator;
  }

  /// Of the difference of two distinct indexes.
  unsigned get_logarithm(std::uint32_t left, std::uint32_t right) const {
    return logarithms_[static_cast<Symbol>(left ^ right)];
  }
  Symbol get_power(std::uint64_t exponent) const { return powers_[exponent % kGroupOrder]; }

 private:
  /// Returns false if the powers of `generator` are not all nonzero symbols.
  bool fill_tables(Symbol generator) {
    const auto matrix = make_matrix(generator);
    Symbol power = 1;
    for (unsigned exponent = 0; exponent < kGroupOrder; ++exponent) {
      if (exponent > 0 && power == 1) return false;
      powers_[exponent] = power;
      logarithms_[power] = exponent;
      const auto multiply_row = [&](const auto& row) {
        return gf_mul(row[0], power) ^ gf_mul(row[1], power >> 8);
      };
      power = multiply_row(matrix[0]) | multiply_row(matrix[1]) << 8;
    }
    return true;
  }

  std::array<Symbol, kGroupOrder> powers_{};
  std::array<Symbol, kGroupOrder + 1> logarithms_{};
};

/// Lagrange interpolation in its barycentric form, which inverts no matrix.
class Interpolator {
 public:
  explicit Interpolator(std::span<const SourceFragment> sources) : sources_(sources) {
    for (const SourceFragment& source : sources) {
      if (std::ranges::count(sources, source.index, &SourceFragment::index) != 1)
        throw std::invalid_argument("source fragment indexes are not distinct");
      weights_.push_back(kGroupOrder - sum_logarithms(source.index));
    }
  }

  /// Appends the rows of ISA-L's matrix for both halves of the fragment `index`, which is no source.
  void append_rows(std::uint32_t index, std::vector<unsigned char>& rows) const {
    const std::size_t row_size = 2 * sources_.size();
    rows.resize(rows.size() + 2 * row_size);
    const std::span new_rows = std::span(rows).last(2 * row_size);
    const std::uint64_t numerator = sum_logarithms(index) + kGroupOrder;
    for (std::size_t column = 0; column < sources_.size(); ++column) {
      const auto matrix = make_matrix(table_.get_power(numerator + weights_[column] -
                                                       table_.get_logarithm(index, sources_[column].index)));
      std::ranges::copy(matrix[0], &new_rows[2 * column]);
      std::ranges::copy(matrix[1], &new_rows[row_size + 2 * column]);
    }
  }

 private:
  static const LogarithmTable& get_table() {
    static const LogarithmTable table;
    return table;
  }

  /// Returns the logarithm of the product of the differences between `index` and the other sources.
  unsigned sum_logarithms(std::uint32_t index) const {
    std::uint64_t sum = 0;
    for (const SourceFragment& source : sources_) {
      if (source.index != index) sum += table_.get_logarithm(index, source.index);
    }
    return sum % kGroupOrder;
  }

  const LogarithmTable& table_ = get_table();
  const std::span<const SourceFragment> sources_;
  std::vector<unsigned> weights_;  ///< Logarithms.
};

template <typename Fragment>
std::vector<unsigned char*> list_halves(std::span<const Fragment> fragments, std::size_t half_size,
                                        std::size_t offset) {
  std::vector<unsigned char*> halves;
  halves.reserve(2 * fragments.size());
  for (const Fragment& fragment : fragments) {
    auto* const low = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(fragment.data)) + offset;
    halves.insert(halves.end(), {low, low + half_size});
  }
  return halves;
}

}  // namespace

void compute_wide_fragments(std::span<const SourceFragment> sources, std::span<const TargetFragment> targets,
                            std::size_t size) {
  std::vector<TargetFragment> computed;
  for (const TargetFragment& target : targets) {
    const auto source = std::ranges::find(sources, target.index, &SourceFragment::index);
    if (source == sources.end()) {
      computed.push_back(target);
    } else {
      std::copy_n(source->data, size, target.data);
    }
  }
  if (computed.empty() || size == 0) return;

  const Interpolator interpolator(sources);
  const std::size_t half_size = size / 2;
  const int column_count = 2 * sources.size();
  std::vector<unsigned char> rows;
  std::vector<unsigned char> tables;
  for (std::span<const TargetFragment> remaining = computed; !remaining.empty();) {
    const auto pass = remaining.first(std::min(remaining.size(), kTargetsPerPass));
    remaining = remaining.subspan(pass.size());
    const int row_count = 2 * pass.size();
    rows.clear();
    for (const TargetFragment& target : pass) interpolator.append_rows(target.index, rows);
    tables.resize(kTableBytesPerCoefficient * rows.size());
    ec_init_tables(column_count, row_count, rows.data(), tables.data());
    for (std::size_t offset = 0, block_size = 0; offset < half_size; offset += block_size) {
      block_size = half_size - offset < 2 * kMinBlockSize ? half_size - offset : kMinBlockSize;
      ec_encode_data(block_size, column_count, row_count, tables.data(),
                     list_halves(sources, half_size, offset).data(),
                     list_halves(pass, half_size, offset).data());
    }
  }
}

}  // namespace dfamin::storage
