#pragma once

#include <bit>
#include <cstdint>

#include "base/buffer.h"

namespace dfamin {

/// Calls `visit(base + i)` for every set bit i of `word`, in ascending order.
template <typename Visit>
void for_each_bit(std::uint64_t word, std::size_t base, Visit visit) {
  for (; word != 0; word &= word - 1) visit(base + std::countr_zero(word));
}

class Bitmap {
 public:
  static constexpr std::size_t kWordBits = 64;

  explicit Bitmap(std::size_t bit_count) : words_(bit_count / kWordBits + 2, 0) {}

  bool test_bit(std::size_t index) const { return (words_[index / kWordBits] & get_mask(index)) != 0; }
  void set_bit(std::size_t index) { words_[index / kWordBits] |= get_mask(index); }
  void clear_bit(std::size_t index) { words_[index / kWordBits] &= ~get_mask(index); }
  std::uint64_t get_word(std::size_t word_index) const { return words_[word_index]; }
  std::uint64_t& get_word(std::size_t word_index) { return words_[word_index]; }

  /// Returns false only if the `count` bits from `begin` are all clear. One load, and exact up to 56 bits.
  bool may_have_set_bit(std::size_t begin, std::uint32_t count) const {
    constexpr std::uint32_t kExactCount = kWordBits - 8;
    std::uint64_t bits = 0;
    std::memcpy(&bits, reinterpret_cast<const std::byte*>(words_.data()) + begin / 8, sizeof bits);
    return static_cast<std::uint32_t>(std::countr_zero(bits >> (begin % 8) | get_mask(kExactCount))) < count;
  }

  /// Visits the set bits in [begin, end), which is not empty.
  template <typename Visit>
  void for_each_set_bit(std::size_t begin, std::size_t end, Visit visit) const {
    const std::size_t last_word = (end - 1) / kWordBits;
    std::uint64_t mask = ~(get_mask(begin) - 1);
    for (std::size_t word = begin / kWordBits; word <= last_word; ++word) {
      if (word == last_word) mask &= (get_mask(end - 1) << 1) - 1;
      for_each_bit(words_[word] & mask, word * kWordBits, visit);
      mask = ~std::uint64_t{0};
    }
  }

 private:
  static std::uint64_t get_mask(std::size_t index) { return std::uint64_t{1} << (index % kWordBits); }

  Buffer<std::uint64_t> words_;
};

}  // namespace dfamin
