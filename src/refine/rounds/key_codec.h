// The form in which keys cross the network.
#pragma once

#include "refine/rounds/key_combiner.h"

namespace dfamin {

/// Sends most fingerprints that occur in several of `keys` only once. Returns no bytes for no keys.
Bytes encode_keys(std::span<const Key> keys);

/// The inverse of encode_keys. Throws CorruptDataError.
Buffer<Key> decode_keys(ByteSpan encoded);

}  // namespace dfamin
