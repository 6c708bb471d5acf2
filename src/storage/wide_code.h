// A systematic Reed-Solomon code over GF(2^16), with one fragment for each node of a cluster. Fragment `i` is
// the value at `i` of the polynomial through the data fragments, so it depends on no list of nodes. Its first
// half has the low bytes of its symbols, and its second half the high bytes. This is a stored format.
#pragma once

#include "storage/erasure_code.h"

namespace dfamin::storage {

/// Like compute_fragments, for indexes below 2^16. Requires an even `size`.
void compute_wide_fragments(std::span<const SourceFragment> sources, std::span<const TargetFragment> targets,
                            std::size_t size);

}  // namespace dfamin::storage
