#pragma once

#include <absl/functional/function_ref.h>

#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// One rank's share of a stored automaton, whose pieces may be permuted (rows/row_set.h). Unlike the
/// chunks of a Shard, it is a single range of positions, whose rows have more targets in common.
class PieceRange {
 public:
  using PieceFilter = std::function<bool(const PieceLocation&)>;
  using BatchVisitor = absl::FunctionRef<void(std::span<const Piece>)>;

  /// Collective. A batch has about `batch_row_count` rows at most. Throws CorruptDataError on some rank
  /// unless the pieces cover each position once.
  PieceRange(const Shard& shard, const StoredAutomaton& automaton, std::size_t batch_row_count)
      : PieceRange(std::move(locate_automata(shard, std::array{&automaton}, batch_row_count)[0])) {}

  /// The constructor for several `automata`, at the latency of one.
  static std::vector<PieceRange> locate_automata(const Shard& shard,
                                                 std::span<const StoredAutomaton* const> automata,
                                                 std::size_t batch_row_count);

  const Shape& get_shape() const { return shape_; }
  /// Equal on all ranks.
  std::size_t get_batch_count() const { return batch_ends_.size(); }
  std::span<const PieceLocation> get_locations() const { return locations_; }

  /// Calls `visit` once per batch, even for an empty one, and reads the next batch meanwhile. Reports the
  /// step `step_name`. If there is a `filter`, reads only the pieces that it accepts. Ranks start at
  /// different batches: those of sorted rows would otherwise all go to the same few ranks at once.
  void visit_batches(std::string_view step_name, BatchVisitor visit,
                     const PieceFilter& filter = nullptr) const;

 private:
  PieceRange(const Shard& shard, const Shape& shape, std::vector<PieceLocation> locations,
             std::span<const std::uint64_t> bounds, std::size_t batch_row_count);

  std::vector<Piece> read_batch(std::size_t batch, const PieceFilter& filter) const;

  const Shard& shard_;
  Shape shape_;
  std::vector<PieceLocation> locations_;  ///< Ascending.
  std::vector<std::size_t> batch_ends_;   ///< Offsets into `locations_`.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
