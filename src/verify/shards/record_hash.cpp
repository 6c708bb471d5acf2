#include "verify/shards/record_hash.h"

#include "base/random_bytes.h"
#include "collective/collectives.h"

namespace dfamin {
namespace {

Buffer<RecordHash> share_new_key(Communicator& communicator) {
  Buffer<RecordHash> key;
  if (communicator.get_rank() == 0) {
    key = draw_random_bytes((2 * IdHasher::kKeySize + kMatchSymbol + 1) * sizeof(RecordHash))
              .reinterpret_as<RecordHash>();
  }
  for (RecordHash& element : key) {
    for (std::uint64_t& value : element.values) value %= RecordHash::kPrime;
  }
  return broadcast_records(communicator, std::move(key));
}

}  // namespace

RecordHasher::RecordHasher(Communicator& communicator)
    : key_(share_new_key(communicator)),
      sources_(std::span(key_).first(IdHasher::kKeySize)),
      targets_(std::span(key_).subspan(IdHasher::kKeySize, IdHasher::kKeySize)) {}

RecordHash RecordHasher::hash_piece(const ShardPiece& piece) {
  Buffer<RecordHash> entries(piece.symbols.size());
  for (std::size_t entry = 0; entry < entries.size(); ++entry)
    entries[entry] = hash_symbol(piece.symbols[entry]) * hash_target(piece.targets[entry]);
  RecordHash hash;
  for (std::size_t index = 0, offset = 0; index < piece.sources.size(); ++index) {
    std::array<Uint128, 2> sums{};
    for (; offset < piece.run_ends[index]; ++offset) {
      sums[0] += entries[piece.codes[offset]].values[0];
      sums[1] += entries[piece.codes[offset]].values[1];
    }
    hash += hash_source(piece.sources[index]) *
            RecordHash{{RecordHash::reduce_value(sums[0]), RecordHash::reduce_value(sums[1])}};
  }
  return hash;
}

}  // namespace dfamin
