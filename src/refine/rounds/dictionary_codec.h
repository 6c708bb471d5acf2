// The form in which records with fingerprints cross the network. Many blocks split alike, so a message holds
// most of its distinct fingerprints only once.
#pragma once

#include "refine/rounds/key_combiner.h"
#include "refine/rounds/state_changes.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

Bytes encode_with_dictionary(const Buffer<Key>& keys);
Bytes encode_with_dictionary(const Buffer<BatchChange>& changes);

/// The inverses of encode_with_dictionary. They throw CorruptDataError.
void decode_with_dictionary(ByteSpan encoded, Buffer<Key>& keys);
void decode_with_dictionary(ByteSpan encoded, Buffer<BatchChange>& changes);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
