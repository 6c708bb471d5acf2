#include "shardfile/shard_piece.h"
#include "tests/fuzz/fuzz_target.h"

namespace dfamin {

// The frames have checksums, so the input chooses the columns, and then mutates their encoding.
void fuzz_input(ByteReader input) {
  constexpr std::uint32_t kSymbolCount = 3;
  ShardPiece piece;
  for (std::uint32_t count = read_below(input, 4); count > 0; --count) {
    piece.sources.push_back(input.read_value<UserId>());
    piece.run_ends.push_back(read_below(input, 8));
  }
  for (std::uint32_t count = read_below(input, 4); count > 0; --count) {
    piece.symbols.push_back(read_below(input, 2) != 0 ? read_below(input, 4) : kMatchSymbol);
    piece.targets.push_back(UserId{read_below(input, 4)} << 31);
  }
  for (std::uint32_t count = read_below(input, 8); count > 0; --count)
    piece.codes.push_back(read_below(input, 4));
  Bytes encoded = encode_shard_piece(piece);
  mutate_bytes(input, encoded);

  decode_shard_piece(encoded, kSymbolCount, piece);
  std::uint64_t checksum = 0;
  ShardPiece slice;
  ShardPiece decoded;
  for (std::size_t index = 0; index < piece.sources.size(); ++index) {
    slice_piece(piece, index, index + 1, slice);
    decode_shard_piece(encode_shard_piece(slice), kSymbolCount, decoded);
    checksum += checksum_piece(decoded);
  }
  require_property(checksum == checksum_piece(piece));
}

}  // namespace dfamin
