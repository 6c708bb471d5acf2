// The form in which keys cross the network. Many blocks split alike, so a message holds most of its distinct
// fingerprints only once.
#pragma once

#include "refine/split/key.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

Bytes encode_with_dictionary(const Buffer<Key>& keys);

/// The inverse of encode_with_dictionary. Throws CorruptDataError.
void decode_with_dictionary(ByteSpan encoded, Buffer<Key>& keys);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
