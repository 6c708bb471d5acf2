// How the messages and summaries of a node's ranks become that node's payloads and announcement.
// Decoders throw CorruptDataError.
#pragma once

#include <span>

#include "collective/communicator.h"
#include "collective/routed_operation.h"

namespace dfamin {

/// Appends {varint source, varint destination, varint size, message} to `bundle`, unless `message` is empty.
/// Ranks are given as indexes within their nodes. A large message is not copied.
void append_to_bundle(Payload& bundle, Rank source, Rank destination, Bytes message);

/// Stores each message for `destination` in `messages`, which is indexed by source. Applies decode_records if
/// `is_encoded`.
void extract_from_bundle(ByteSpan bundle, Rank destination, bool is_encoded, std::span<Bytes> messages);

/// Per rank, a bit mask of what is not zero or empty, those counters as varints, and the announcement with
/// its size. Omits trailing ranks that have neither.
Bytes encode_summaries(std::span<const Summary> summaries, std::span<const ByteSpan> announcements);

/// Requires that `summaries` is zeroed, and that it has as many elements as `announcements`, which are empty.
void decode_summaries(ByteSpan encoded, std::span<Summary> summaries, std::span<Bytes> announcements);

}  // namespace dfamin
