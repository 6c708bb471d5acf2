#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "rows/row_codec.h"
#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A range of consecutive chunks of the automaton, and the ones among them that this rank owns.
struct ChunkBatch {
  std::uint32_t end_chunk = 0;
  std::span<const Chunk> owned_chunks;
};

/// Cuts the chunks from `first_chunk` on into batches that give each rank about `chunks_per_rank`.
std::vector<ChunkBatch> plan_batches(const Shard& shard, std::uint32_t first_chunk,
                                     std::uint64_t chunks_per_rank);

/// The input rows of one rank, held in their stored form and decoded on demand. They were validated
/// when they were stored. If memory is short they are in a scratch file, and reads throw ScratchError.
class InputRows {
 public:
  /// Collective. Reads the chunks of `shard` that are not held yet, and drops all others.
  void load_chunks(const Shard& shard, const Dataset& dataset);

  /// Calls `visit(first_state, rows)` with each piece of `chunk`, in ascending order.
  template <typename Visit>
  void for_each_piece(const Chunk& chunk, Visit visit) {
    visit_decoded_pieces(chunk, decode_validated_rows, visit);
  }

  /// Like for_each_piece, but `rows` has only labels and references.
  template <typename Visit>
  void for_each_piece_head(const Chunk& chunk, Visit visit) {
    visit_decoded_pieces(chunk, decode_row_heads, visit);
  }

  /// Calls `visit(index, label)` for each state of `shard`.
  void for_each_label(const Shard& shard, auto visit) {
    for (const Chunk& chunk : shard.chunks) {
      LocalIndex index = chunk.first_index;
      for_each_piece_head(chunk, [&](StateId, const PackedRows& rows) {
        for (const Label label : rows.labels) visit(std::exchange(index, index.add_offset(1)), label);
      });
    }
  }

  std::span<const LoadedPiece> get_pieces(const Chunk& chunk) const { return pieces_.at(chunk.first_state); }

  /// Returns the encoded rows at the start of `chunk`, or nothing if they are not in memory. They are valid
  /// until load_chunks or release_memory.
  ByteSpan get_first_piece(const Chunk& chunk) const {
    return pieces_.at(chunk.first_state)[0].encoded.bytes;
  }

  /// The result is valid until the next call.
  const DenseRows& unpack_chunk(const Chunk& chunk);

  /// Frees the last decoded chunk, which takes up to 8 MiB.
  void release_buffers() {
    packed_piece_ = {};
    dense_chunk_ = {};
  }

  /// Moves the rows to a scratch file, unless memory is ample even with an edge index of `index_bytes`.
  void release_memory(const Shard& shard, std::uint64_t index_bytes);

  /// The size of the rows that are in memory.
  std::uint64_t get_memory_bytes() const;

  /// Returns all pieces in ascending order, and leaves none.
  std::vector<LoadedPiece> take_pieces();

  /// Whether neighboring rows share most of their targets, as those compiled from rules do. A function of the
  /// automaton alone, so it may decide about block numbers.
  bool has_shared_targets() const { return has_shared_targets_; }

  /// Whether a pass over the rows that reads a word of each target misses the cache at most once a row. Also
  /// a function of the automaton alone.
  bool has_clustered_targets() const { return has_clustered_targets_; }

  /// An estimate. Equal on all ranks.
  std::uint64_t get_patches_per_chunk() const { return patches_per_chunk_; }

  /// The number of chunks that have about `patch_count` patches. Equal on all ranks.
  std::uint64_t estimate_chunk_count(std::uint64_t patch_count) const {
    return patch_count / patches_per_chunk_;
  }

 private:
  template <typename Decode, typename Visit>
  void visit_decoded_pieces(const Chunk& chunk, Decode decode, Visit& visit) {
    for (const LoadedPiece& piece : pieces_.at(chunk.first_state)) {
      decode(piece.read_bytes().bytes, symbol_count_, packed_piece_);
      visit(to_id(piece.first_state), std::as_const(packed_piece_));
    }
  }

  std::uint32_t symbol_count_ = 0;
  std::uint64_t patches_per_chunk_ = 1;
  bool has_shared_targets_ = false;
  bool has_clustered_targets_ = false;
  boost::unordered_flat_map<StateId, std::vector<LoadedPiece>>
      pieces_;  ///< By the first state of their chunk.
  PackedRows packed_piece_;
  DenseRows dense_chunk_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
