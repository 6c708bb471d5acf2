#include "verify/kernels/expected_traces.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/kernels/expected_traces.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE {

/// The rounds of one row depend on each other, so the inner loops run over rows. The compiler vectorizes
/// them.
void compute_traces(const TraceCertificate& certificate, std::span<const Label> labels, const Trace* traces,
                    const DigitSums* sums, Trace* expected) {
  constexpr std::size_t kLaneCount = 64;
  using Lanes = std::array<std::uint32_t, kLaneCount>;
  for (std::size_t first = 0; first < labels.size(); first += kLaneCount) {
    const std::size_t count = std::min(kLaneCount, labels.size() - first);
    Lanes histories{};
    Lanes last_sums{};
    Lanes words{};
    for (std::size_t lane = 0; lane < count; ++lane)
      histories[lane] = start_history(certificate.seed, labels[first + lane]);
    for (std::uint32_t pass = 0; pass < certificate.pass_count; ++pass) {
      for (std::size_t lane = 0; lane < count; ++lane) words[lane] = traces[first + lane][pass];
      Lanes digits{};
      for (std::uint32_t round = 0; round < kHashRoundsPerPass; ++round) {
        for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
          digits[lane] = digits[lane] << kDigitBits | compute_digit(histories[lane], last_sums[lane]);
          histories[lane] = extend_history(histories[lane], get_digit(words[lane], round));
        }
#pragma GCC unroll 8
        for (std::size_t lane = 0; lane < count; ++lane) last_sums[lane] = sums[first + lane][round][pass];
      }
      for (std::size_t lane = 0; lane < count; ++lane) expected[first + lane][pass] = digits[lane];
    }
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

HWY_EXPORT(compute_traces);

Buffer<Trace> compute_expected_traces(const TraceCertificate& certificate, std::span<const Label> labels,
                                      std::span<const Trace> traces, std::span<const DigitSums> sums) {
  Buffer<Trace> expected(labels.size(), Trace{});
  HWY_DYNAMIC_DISPATCH(compute_traces)(certificate, labels, traces.data(), sums.data(), expected.data());
  return expected;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
#endif
