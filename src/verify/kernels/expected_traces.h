#pragma once

#include "verify/kernels/digit_sums.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Returns, for each row, the digits that compute_digit yields from its label, from the earlier digits of its
/// element of `traces`, and from its element of `sums`.
Buffer<Trace> compute_expected_traces(const TraceCertificate& certificate, std::span<const Label> labels,
                                      std::span<const Trace> traces, std::span<const DigitSums> sums);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
