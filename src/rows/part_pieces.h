// Reads parts and pieces for callers that do not know the ID types. The readers return digest_rows of the
// part, and have the errors of read_part.
#pragma once

#include "rows/dispatch.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

std::uint64_t digest_part(const Part& part, const ReadOptions& options);

/// Passes the pieces, encoded by encode_rows, to `consume` in state order on the calling thread.
std::uint64_t read_part_pieces(const Part& part, const ReadOptions& options,
                               const std::function<void(const Piece&)>& consume);

/// Passes the rows to `visit` in state order on the calling thread.
std::uint64_t read_wide_rows(const Part& part, const ReadOptions& options, const WideRowVisitor& visit);

/// Returns the state of each row of `piece`, which may be permuted. Throws CorruptDataError.
Buffer<StateNumber> list_piece_states(const Shape& shape, const Piece& piece);

/// Returns digest_rows of those rows of `piece`, encoded by encode_rows, that are outside of `range`. Throws
/// CorruptDataError.
std::uint64_t digest_excluded_rows(const Shape& shape, const Piece& piece, StateRange range,
                                   DigestFormula formula);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
