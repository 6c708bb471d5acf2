// A systematic Cauchy Reed-Solomon code over GF(256). A fragment depends only on its index (below 256) and
// on the data fragments, so parity can be added later. With one data fragment, all fragments are copies.
#pragma once

#include <cstdint>
#include <span>

#include "base/buffer.h"

namespace dfamin::storage {

/// Of the tables that ISA-L derives from a matrix.
inline constexpr std::size_t kTableBytesPerCoefficient = 32;

struct SourceFragment {
  std::uint32_t index = 0;
  const std::byte* data = nullptr;
};

struct TargetFragment {
  std::uint32_t index = 0;
  std::byte* data = nullptr;
};

/// Computes `size` bytes of each target from the bytes at the same offset of `sources`. This both encodes and
/// decodes. Requires exactly as many sources as the code has data fragments, with distinct indexes.
void compute_fragments(std::span<const SourceFragment> sources, std::span<const TargetFragment> targets,
                       std::size_t size);

}  // namespace dfamin::storage
