// Each rebuild of etcd starts a generation. A new etcd numbers its revisions from 1, so the high bits of a
// Revision hold the generation's counter, and revisions increase across rebuilds.
#pragma once

#include <compare>
#include <cstdint>

namespace dfamin {

/// 10 years of 100 writes a second. Revisions stay exact as doubles up to the counter 2^18.
inline constexpr std::int64_t kRevisionsPerGeneration = std::int64_t{1} << 35;

struct Generation {
  std::int64_t counter = 0;
  /// Distinguishes rebuilds that chose the same counter. 0 if the etcd was not created by a rebuild.
  std::uint64_t nonce = 0;

  std::strong_ordering operator<=>(const Generation&) const = default;  // NOLINT(modernize-use-nullptr)
};

inline std::int64_t get_generation_counter(std::int64_t revision) {
  return revision / kRevisionsPerGeneration;
}

}  // namespace dfamin
