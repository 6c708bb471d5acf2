// What a check has read. A later step, perhaps of another epoch, must find the same in storage.
#pragma once

#include <cstdint>

namespace dfamin {

struct QuotientDigests {
  bool operator==(const QuotientDigests&) const = default;

  std::uint64_t input = 0;      ///< digest_shape plus the transition checksum.
  std::uint64_t output = 0;     ///< The digest of the automaton.
  std::uint64_t state_map = 0;  ///< The sum over its pieces.
};

/// Of the tables of shard files, as shardfile/stored_mapping.h defines them. Both are 0 if they are unknown.
struct TableDigests {
  TableDigests operator+(const TableDigests& other) const {
    return {state_ids + other.state_ids, label_table + other.label_table};
  }
  bool operator==(const TableDigests&) const = default;

  std::uint64_t state_ids = 0;
  std::uint64_t label_table = 0;
};

}  // namespace dfamin
