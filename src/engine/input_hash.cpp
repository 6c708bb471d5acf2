#include "engine/input_hash.h"

#include "automaton/stored_numbers.h"
#include "rows/row_codec.h"
#include "rows/row_digest.h"
#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::size_t kReadBatchPieceCount = 16;

struct ChunkHash {
  PackedId first_state = 0;
  Sha256 hash{};
};

/// A chunk is hashed as its rows in a table part.
Buffer<ChunkHash> hash_owned_chunks(const Shard& shard, const Dataset& input) {
  const std::vector<PieceLocation> pieces = locate_owned_pieces(shard, input);
  Buffer<ChunkHash> hashes;
  PackedRows packed;
  Buffer<StateId> piece_table;
  Buffer<StateId> chunk_table;
  for (std::size_t first = 0; first < pieces.size(); first += kReadBatchPieceCount) {
    const auto batch =
        std::span(pieces).subspan(first, std::min(kReadBatchPieceCount, pieces.size() - first));
    for (const SharedBytes& encoded : read_pieces(shard.store, batch)) {
      decode_rows(encoded.bytes, shard.shape.symbol_count, packed);
      unpack_table(packed, piece_table);
      chunk_table.append(piece_table);
      const Chunk& chunk = shard.chunks.at(hashes.size());
      if (chunk_table.size() < std::size_t{chunk.state_count} * (1 + shard.shape.symbol_count)) continue;
      hashes.push_back(
          {chunk.first_state, compute_sha256(encode_table(shard.shape, std::exchange(chunk_table, {})))});
    }
  }
  return hashes;
}

}  // namespace

Sha256 hash_input(const Shard& shard, const Dataset& input) {
  Buffer<ChunkHash> hashes = gather_records<ChunkHash>(shard.communicator, hash_owned_chunks(shard, input));
  std::ranges::sort(hashes, {}, &ChunkHash::first_state);
  ByteWriter writer;
  const IdWidth width = get_id_width(shard.shape.state_count);
  write_shape(writer, shard.shape, width);
  writer.write_value<std::uint64_t>(hashes.size());
  for (const ChunkHash& chunk : hashes) {
    write_number(writer, chunk.first_state, width);
    writer.write_value(chunk.hash);
  }
  return broadcast_records(shard.communicator, Buffer<Sha256>(1, compute_sha256(writer.take_bytes())))[0];
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
