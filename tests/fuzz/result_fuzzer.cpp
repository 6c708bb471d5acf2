// What a download parses: a segment of the result index on the node, and the response on the client.
#include <xxhash.h>

#include "api/protocol.h"
#include "base/memory_store.h"
#include "collective/in_process.h"
#include "engine/result_index.h"
#include "engine/result_index_writer.h"
#include "tests/fuzz/fuzz_target.h"

namespace dfamin {
namespace {

void fuzz_index(ByteReader input) {
  constexpr Shape kShape{300, 2, 0};
  const Placement placement(kShape, /*rank_count=*/1);
  MemoryStore store;
  Dataset index;
  run_in_process(1, [&](Communicator& communicator) {
    const VerifiedDataset rows{kShape.state_count, 3, {{{0, 100}, 1}, {{100, 200}, 2}}};
    index = write_result_indexes({communicator, store, placement}, {&rows, 1})[0];
  });
  SegmentRef& segment = index.at(0).segment;
  segment = store_mutated_segment(input, store, segment);
  read_result_index(store, index);
}

/// Recomputes the checksum, so that the mutations reach the fields behind it.
void fuzz_response(ByteReader input) {
  const SharedBytes content{.bytes = view_as_bytes("piece")};
  const ResultPiece pieces[] = {{{0, 100, content}, 1}, {{100, 200, content}, 2}};
  Bytes response = encode_result_pieces(pieces);
  mutate_bytes(input, response);
  const ByteSpan body = ByteSpan(response).subspan(sizeof(std::uint64_t));
  const std::uint64_t checksum = XXH3_64bits(body.data(), body.size());
  std::memcpy(response.data(), &checksum, sizeof checksum);

  StateNumber end_state = 0;
  for (const ResultPiece& piece : decode_result_pieces(response)) {
    require_property(piece.first_state >= std::exchange(end_state, piece.first_state + piece.row_count));
    require_property(piece.first_state < end_state);
    require_property(view_as_text(body).find(view_as_text(piece.encoded.bytes)) != std::string_view::npos);
  }
}

}  // namespace

void fuzz_input(ByteReader input) {
  if (read_below(input, 2) == 0) return fuzz_index(input);
  fuzz_response(input);
}

}  // namespace dfamin
