// The identity of rows: a keyed 128-bit hash that adds up over disjoint ranges of states.
//
// Each row is reduced to four words, each the sum of its 32-bit words times secret 32-bit coefficients. Two
// different rows agree in a word with a probability of at most 2^-32. The hash is the sum of AES(state, word
// index, word) over all words. So rows that were chosen without knowledge of the key have the hash of other
// rows with a probability of about 2^-127, whatever their number, provided that AES is a pseudo-random
// permutation. Whoever knows the key can find collisions.
#pragma once

#include <array>

#include "automaton/types.h"

namespace dfamin {

using RowHashKey = std::array<std::uint64_t, 2>;

struct RowHash {
  std::array<std::uint64_t, 2> words{};

  RowHash& operator+=(const RowHash& other) {
    words = {words[0] + other.words[0], words[1] + other.words[1]};
    return *this;
  }
  bool operator==(const RowHash&) const = default;
};

RowHashKey generate_row_hash_key();

}  // namespace dfamin
