// Reading and validation of stored pieces, in bounded memory.
#pragma once

#include <deque>
#include <functional>

#include "automaton/packed_rows.h"
#include "verify/context.h"

namespace dfamin::verify {

/// Decodes pieces in order, and reads several MiB ahead: on another thread if the store is remote. Each read
/// requires that a piece remains. The destructor waits for a read in progress.
class PieceReader {
 public:
  /// Skips the `pieces` that start below `first_state`.
  PieceReader(SegmentStore& store, std::span<const PieceLocation> pieces, StateId first_state = 0)
      : store_(store),
        pieces_(std::ranges::lower_bound(pieces, first_state, {}, &PieceLocation::first_state),
                pieces.end()) {}

  /// Returns the first state of the next piece, or kNoState if none remains.
  StateId get_next_state() const { return pieces_.empty() ? kNoState : pieces_.front().first_state; }

  /// Returns what get_next_state would after the pieces that start in the next `byte_count` stored bytes.
  StateId find_state_after(std::size_t byte_count) const;

  /// Starts to read the pieces after the buffered ones, unless such a read is pending.
  void start_read_ahead();

  /// Checks the row count, and that all targets are below `shape.state_count`.
  void read_rows(const Shape& shape, PackedRows& rows);

  /// Checks the record count.
  template <Serializable Record>
  Buffer<Record> read_records() {
    return read_record_bytes(sizeof(Record)).template reinterpret_as<Record>();
  }

 private:
  SharedBytes read_piece();
  Bytes read_record_bytes(std::size_t record_size);

  SegmentStore& store_;
  std::span<const PieceLocation> pieces_;          ///< Those that remain.
  std::deque<SharedBytes> buffered_;               ///< The bytes of a prefix of `pieces_`.
  std::future<std::vector<SharedBytes>> pending_;  ///< The bytes of the pieces after that prefix.
};

struct RowPiece {
  StateId first_state = 0;
  PackedRows rows;
  std::size_t first_patch = 0;  ///< The index of its first patch in the batch.

  /// Returns this piece's part of an array that has one element per patch of the batch.
  template <typename Values>
  auto select_patches(Values& values) const {
    return std::span(values).subspan(first_patch, rows.patch_targets.size());
  }
};

/// Decoded pieces whose targets are looked up together.
struct RowBatch {
  std::span<const RowPiece> pieces;
  std::span<const StateId> patch_targets;  ///< Of all `pieces`.
};

/// A sweep advances through ascending ranges of states, which are the same on all ranks.
struct SweepVisitor {
  /// Collective, with all of a rank's pieces in one range. If Context::is_shared, it is called with one piece
  /// at a time instead, which stays in the cache, and must not communicate.
  std::function<void(const RowBatch&)> check_batch;
  /// Collective, with the end of each range. That of the last is kNoState.
  std::function<void(StateId)> finish_range;
};

struct RowSweep {
  PieceReader& reader;  ///< Of this rank's pieces from `resume_state` on.
  Shape shape;
  StateId resume_state = 0;  ///< Equal on all ranks.
  /// The memory that a piece needs during its batch, apart from that of its patches. May be empty.
  std::function<std::size_t(const RowPiece&)> get_extra_bytes;
};

/// Collective: one exchange before each range.
void sweep_rows(const Context& context, const RowSweep& sweep, const SweepVisitor& visitor);

/// Sweeps over `pieces` of the output, from the saved position of the sweep with the number `sweep`.
void sweep_output_rows(const Context& context, std::span<const PieceLocation> pieces, std::uint32_t sweep,
                       const SweepVisitor& visitor);

}  // namespace dfamin::verify
