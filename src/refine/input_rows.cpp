#include "refine/input_rows.h"

#include "refine/row_sample.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr const char* kContentName = "rows";
/// Each batch waits for its slowest range, so it must be large.
constexpr std::uint64_t kReadBatchBytes = 128 << 20;
/// What the phases need beside the rows and the edge index, when none of them economizes.
constexpr std::uint64_t kAmpleBytesPerState = 200;

/// Rows are only read in sequence, so they are the first data to leave memory.
bool can_hold_rows(const Shard& shard, std::uint64_t byte_count) {
  return byte_count <= shard.memory.get_spare_bytes(kAmpleBytesPerState * shard.local_state_count);
}

std::vector<LoadedPiece> read_with_progress(const Shard& shard, std::span<const PieceLocation> pieces) {
  std::uint64_t total_bytes = 0;
  for (const PieceLocation& piece : pieces) total_bytes += piece.range.size;
  ScratchWriter writer(can_hold_rows(shard, total_bytes) ? nullptr : shard.memory.scratch_space,
                       kContentName);
  const std::uint64_t batch_bytes = std::min(kReadBatchBytes, shard.memory.budget_bytes / 16 + 1);
  std::vector<LoadedPiece> loaded;
  for (std::size_t end = 0; end < pieces.size();) {
    const std::size_t first = end;
    shard.report_step({"reading rows", first, pieces.size()});
    for (std::uint64_t bytes = 0; end < pieces.size() && bytes < batch_bytes; ++end)
      bytes += pieces[end].range.size;
    for (SharedBytes& content : read_pieces(shard.store, pieces.subspan(first, end - first))) {
      const PieceLocation& piece = pieces[loaded.size()];
      loaded.emplace_back(Piece{piece.first_state, piece.row_count, std::move(content)}).spill_bytes(writer);
    }
  }
  return loaded;
}

}  // namespace

std::vector<ChunkBatch> plan_batches(const Shard& shard, std::uint32_t first_chunk,
                                     std::uint64_t chunks_per_rank) {
  const std::uint64_t chunk_count = shard.placement.get_chunk_count();
  const std::uint64_t batch_size = std::max<std::uint64_t>(chunks_per_rank, 1) * shard.rank_count;
  const auto find_owned = [&](std::uint64_t chunk) {
    return std::ranges::lower_bound(shard.chunks, shard.placement.get_first_state(chunk), {},
                                    &Chunk::first_state);
  };
  std::vector<ChunkBatch> batches;
  for (std::uint64_t begin = first_chunk; begin < chunk_count; begin += batch_size) {
    const auto end = narrow_cast(std::min(begin + batch_size, chunk_count));
    batches.push_back({end, {find_owned(begin), find_owned(end)}});
  }
  return batches;
}

void InputRows::load_chunks(const Shard& shard, const Dataset& dataset) {
  symbol_count_ = shard.shape.symbol_count;
  const auto get_chunk_start = [&](const auto& piece) {
    return to_id(piece.first_state >> shard.chunk_bits << shard.chunk_bits);
  };
  erase_if(pieces_,
           [&](const auto& entry) { return shard.placement.locate_state(entry.first).rank != shard.rank; });
  std::vector<PieceLocation> missing = locate_owned_pieces(shard, dataset);
  std::erase_if(missing,
                [&](const PieceLocation& piece) { return pieces_.contains(get_chunk_start(piece)); });
  for (LoadedPiece& piece : read_with_progress(shard, missing))
    pieces_[get_chunk_start(piece)].push_back(std::move(piece));
  release_memory(shard, 0);  // An earlier epoch may have had more.

  const RowSample sample = all_reduce_value(shard.communicator, sample_rows(shard, *this));
  release_buffers();
  // The lower bound limits the harm of a sample that is not typical.
  const std::uint64_t lower_bound = std::uint64_t{symbol_count_ / 16 + 1} << shard.chunk_bits;
  patches_per_chunk_ = std::max(sample.patch_count / shard.rank_count, lower_bound);
  has_shared_targets_ = sample.has_shared_targets();
  has_clustered_targets_ = sample.has_clustered_targets();
}

void InputRows::release_memory(const Shard& shard, std::uint64_t index_bytes) {
  if (can_hold_rows(shard, get_memory_bytes() + index_bytes)) return;
  ScratchWriter writer(shard.memory.scratch_space, kContentName);
  for (const Chunk& chunk : shard.chunks) {
    for (LoadedPiece& piece : pieces_.at(chunk.first_state)) piece.spill_bytes(writer);
  }
}

std::uint64_t InputRows::get_memory_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& [chunk_start, pieces] : pieces_) {
    for (const LoadedPiece& piece : pieces) byte_count += piece.encoded.bytes.size();
  }
  return byte_count;
}

std::vector<LoadedPiece> InputRows::take_pieces() {
  std::vector<LoadedPiece> pieces;
  for (auto& entry : std::exchange(pieces_, {})) std::ranges::move(entry.second, std::back_inserter(pieces));
  std::ranges::sort(pieces, {}, &Piece::first_state);
  return pieces;
}

const DenseRows& InputRows::unpack_chunk(const Chunk& chunk) {
  dense_chunk_.resize_rows(0, symbol_count_);
  for_each_piece(chunk, [&](StateId, const PackedRows& rows) {
    append_unpacked_rows(rows, rows.patch_targets, dense_chunk_);
  });
  return dense_chunk_;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
