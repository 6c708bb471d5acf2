#include "refine/hashing/digit_kernels.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

namespace dfamin {
namespace {

void expect_differences_of_random_entries(std::size_t entry_bytes, std::size_t entry_count) {
  constexpr unsigned kSetBits = 7;
  const RunFormat format(/*position_bits=*/entry_bytes == 8 ? 25 : 3 * entry_bytes, kSetBits);
  std::mt19937 random(entry_count);
  const auto draw_bytes = [&](std::size_t count) {
    std::vector<std::byte> bytes(count);
    std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random()); });
    return bytes;
  };
  const std::vector<std::byte> bytes = draw_bytes(entry_count * entry_bytes + sizeof(std::uint64_t));
  const std::vector<std::byte> digits = draw_bytes(count_digit_bytes(entry_count + 1) + kDigitPaddingBytes);
  std::array<std::uint32_t, 1U << kSetBits> hash_coefficients;
  std::ranges::generate(hash_coefficients, std::ref(random));

  const EntryPointer entries{bytes.data(), entry_bytes};
  std::vector<DigitSum> differences(format.position_mask + RunFormat::kMaxLength + 1);
  const std::size_t last_index = add_entries(
      entries, entry_count, {format, hash_coefficients.data(), differences.data(), digits.data(), 0});

  std::size_t index = 0;
  for (std::size_t entry = 0; entry < entry_count; ++entry) {
    if ((entries + entry).starts_target()) ++index;
    const IndexedRun run = format.get_run(entries + entry);
    const unsigned digit = std::to_integer<unsigned>(digits[index / 4] >> index % 4 * 2) % 4;
    differences[run.first] -= digit * hash_coefficients[run.symbol_set];
    differences[run.end] += digit * hash_coefficients[run.symbol_set];
  }
  EXPECT_EQ(last_index, index);
  EXPECT_EQ(std::ranges::count(differences, 0), differences.size()) << entry_count << " x " << entry_bytes;
}

TEST(DigitKernels, AddEntriesOfEverySizeWithEveryInstructionSet) {
  for (const auto instruction_set : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(instruction_set));
    hwy::SetSupportedTargetsForTest(instruction_set);
    for (std::size_t entry_bytes = 4; entry_bytes < 8; ++entry_bytes) {
      for (const std::size_t entry_count : {0, 1, 31, 32, 49, 272, 1000})
        expect_differences_of_random_entries(entry_bytes, entry_count);
    }
    expect_differences_of_random_entries(8, 1000);
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace dfamin
