// Converts pieces for the clients and nodes of releases before 0.5.0.
#pragma once

#include "rows/dispatch.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Passes the rows of `piece` to `consume` in order, as pieces of PieceVersion::kLegacy. Throws
/// CorruptDataError.
void convert_to_legacy_pieces(const Shape& shape, const Piece& piece, DigestFormula formula,
                              const std::function<void(LegacyPiece)>& consume);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
