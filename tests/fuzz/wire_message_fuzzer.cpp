// The layers of a collective message after decryption: frames, routes, rank bundles, summaries and sections.
#include "collective/rank_bundle.h"
#include "net/frame.h"
#include "refine/split/sections.h"
#include "tests/fuzz/fuzz_target.h"

namespace dfamin {
namespace {

constexpr std::size_t kMaxFrameSize = 1 << 16;
constexpr Rank kRankCount = 3;

/// Checks that the decoded frames encode to the bytes that they came from.
void fuzz_frames(ByteReader input) {
  const std::size_t piece_size = 1 + input.read_value<std::uint8_t>();
  ByteReader expected = input;
  FrameDecoder decoder(kMaxFrameSize);
  FrameEncoder encoder;
  Bytes piece(piece_size);
  while (true) {
    const std::span<std::byte> buffer = decoder.get_write_buffer();
    const ByteSpan bytes = input.read_bytes(std::min(buffer.size(), piece_size));
    std::copy(bytes.begin(), bytes.end(), buffer.begin());
    if (std::optional<Frame> frame = decoder.commit_bytes(bytes.size())) {
      encoder.push_frame(frame->header, make_shared_message(std::move(frame->body)));
    }
    while (const std::size_t size = encoder.pop_bytes(piece)) {
      require_property(std::memcmp(piece.data(), expected.read_bytes(size).data(), size) == 0);
    }
  }
}

void fuzz_rank_data(ByteSpan payload, ByteSpan announcement, bool is_encoded) {
  std::vector<Bytes> messages(kRankCount);
  extract_from_bundle(payload, /*destination=*/0, is_encoded, messages);
  for (const Bytes& message : messages) {
    Buffer<std::uint64_t> records;
    for (ByteReader reader(message); !reader.get_remaining().empty();) read_section(reader, records);
  }
  std::vector<Summary> summaries(kRankCount);
  std::vector<Bytes> announcements(kRankCount);
  decode_summaries(announcement, summaries, announcements);
  std::vector<Summary> recoded_summaries(kRankCount);
  std::vector<Bytes> recoded_announcements(kRankCount);
  const std::vector<ByteSpan> views(announcements.begin(), announcements.end());
  decode_summaries(encode_summaries(summaries, views), recoded_summaries, recoded_announcements);
  require_property(recoded_summaries == summaries && recoded_announcements == announcements);
}

void fuzz_operation(ByteReader input) {
  const auto pattern = static_cast<Pattern>(read_below(input, 4));
  const std::uint32_t node_count = 2 + read_below(input, 12);
  const MemberIndex self = read_below(input, node_count);
  const std::uint32_t degree = 2 + read_below(input, 3);
  const RoutePlan plan = pattern == Pattern::kBruck ? plan_bruck_route(self, node_count, degree)
                                                    : plan_tree_route(pattern, self, node_count, degree);
  RoutedOperation operation(plan, /*epoch=*/0, /*sequence=*/0, {}, /*direct_threshold=*/0);
  for (operation.take_ready_messages(); !operation.has_received_all(); operation.take_ready_messages()) {
    require_property(!operation.list_awaited_peers().empty());
    ByteWriter message;
    message.write_value(
        MessageHeader{.pattern = pattern, .is_direct = static_cast<std::uint8_t>(read_below(input, 2))});
    message.write_bytes(input.read_bytes(read_below(input, 64)));
    operation.receive_message(read_below(input, node_count), message.take_bytes());
  }
  require_property(operation.list_unsent_peers().empty());
  const OperationResult result = operation.take_result();
  for (MemberIndex source = 0; source < node_count; ++source)
    fuzz_rank_data(result.payloads[source], result.announcements[source], /*is_encoded=*/false);
}

}  // namespace

void fuzz_input(ByteReader input) {
  const unsigned parser = read_below(input, 4);
  if (parser == 0) return fuzz_frames(input);
  if (parser == 1) return fuzz_operation(input);
  if (parser == 2) return fuzz_rank_data(input.get_remaining(), {}, /*is_encoded=*/true);
  fuzz_rank_data({}, input.get_remaining(), /*is_encoded=*/false);
}

}  // namespace dfamin
