// A *split* is a parent with all its children of one round. Each of these states stands for one *subblock*.
#pragma once

#include "verify/checks/certificate_format.h"
#include "verify/kernels/hot_parents.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

struct SplitCount {
  /// Has all bits of `parent` and `round`, and ascends with them.
  DoubleId get_key() const { return DoubleId{parent} << 32 | round; }

  PackedId parent;
  std::uint32_t round;
  PackedId child_count;
};

/// The output rows of one input chunk.
struct ParentPiece {
  StateNumber first_input_state;
  PieceLocation rows;
};

/// Some detached splits whose parents are in one piece.
struct DetachedPart {
  ParentPiece piece;
  std::span<const SplitCount> splits;
};

/// The splits of one rank: those of its states unless they are hot (hot_parents.h). The splits of hot parents
/// are *detached*: any rank may have them. All lists ascend by parent, then by round.
class Splits {
 public:
  /// Collective. `origins` are those of the local states. Sets Totals::split_count.
  Splits(const Context& context, std::span<const LocalCertificate::Origin> origins,
         const OutputPieces& pieces);

  /// Returns the splits that are not detached of a `range` of OutputLayout::get_ranges.
  std::span<const SplitCount> select_range(const Chunk& range) const;

  /// Each is of bounded size.
  std::span<const DetachedPart> get_detached_parts() const { return detached_parts_; }

  const StateGroups& get_hot_groups() const { return hot_groups_; }

 private:
  /// `pieces` ascend, and include those of all detached splits.
  void list_detached_parts(const Context& context, std::span<const ParentPiece> pieces);

  StateGroups hot_groups_;
  Buffer<SplitCount> splits_;
  Buffer<SplitCount> detached_splits_;
  std::vector<DetachedPart> detached_parts_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
