// Each target has a token of 4 bits. It says that the target follows the greatest earlier one, or is a small
// step above one of four *cursors*, or is an *escape*. An escape has a slot, and its difference from the last
// escape of that slot. The encoder hashes the high bits to a slot, so the difference is small if the targets
// are in a few ranges. Tokens are unpredictable, so no loop branches on them. See journal/row-pipeline.md.
#include "rows/sequential_targets.h"

#include <hwy/highway.h>

#include "base/hash.h"
#include "rows/byte_streams.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

namespace simd = hwy::HWY_NAMESPACE;

constexpr unsigned kCursorCount = 4;
constexpr unsigned kMaxStep = 3;
constexpr unsigned kTokenBits = 4;
/// A token is kCursorCount times its step, plus the index of its cursor. These two have step 0.
constexpr unsigned kEscapeToken = kCursorCount - 1;
constexpr unsigned kSuccessorToken = 0;
constexpr unsigned kSlotBits = 5;
constexpr unsigned kRangeBits = 14;

constexpr simd::Full128<std::uint32_t> kCursorTag;
constexpr simd::Full128<std::uint8_t> kCursorByteTag;
using Cursors = simd::Vec<decltype(kCursorTag)>;

/// How a token changes the cursors, which are in order of their last use: its target replaces its cursor, and
/// becomes the first. An escape replaces the last cursor, and a successor none.
struct TokenMove {
  std::array<std::uint8_t, sizeof(Cursors)> kept_bytes;  ///< A shuffle that leaves 0 for the target.
  std::array<std::uint32_t, kCursorCount> target_mask;
  std::array<std::uint8_t, sizeof(Cursors)> cursor_bytes;  ///< A shuffle to the token's cursor, or 0 if none.
};

constexpr auto kTokenMoves = [] {
  constexpr std::uint8_t kZeroByte = 0x80;
  std::array<TokenMove, 1 << kTokenBits> moves{};
  for (unsigned token = 0; token < moves.size(); ++token) {
    const unsigned cursor = token % kCursorCount;
    for (unsigned byte = 0; byte < sizeof(Cursors); ++byte) {
      const bool is_moved = token != kSuccessorToken && byte / 4 <= cursor;
      moves[token].kept_bytes[byte] = !is_moved ? byte : byte < 4 ? kZeroByte : byte - 4;
      moves[token].cursor_bytes[byte] = token >= kCursorCount ? 4 * cursor + byte % 4 : kZeroByte;
    }
    moves[token].target_mask[0] = token == kSuccessorToken ? 0 : UINT32_MAX;
  }
  return moves;
}();

Cursors shuffle_cursors(Cursors cursors, const std::array<std::uint8_t, sizeof(Cursors)>& indexes) {
  return simd::BitCast(kCursorTag, simd::TableLookupBytesOr0(simd::BitCast(kCursorByteTag, cursors),
                                                             simd::LoadU(kCursorByteTag, indexes.data())));
}

/// All lanes of `target` are equal.
Cursors move_cursors(Cursors cursors, const TokenMove& move, Cursors target) {
  return simd::Or(shuffle_cursors(cursors, move.kept_bytes),
                  simd::And(target, simd::LoadU(kCursorTag, move.target_mask.data())));
}

/// Sets the token of each target, and returns the escapes.
Buffer<std::uint32_t> choose_tokens(std::span<const std::uint32_t> targets, std::uint8_t* tokens) {
  Buffer<std::uint32_t> escapes(targets.size());
  std::uint32_t* escape = escapes.data();
  std::array<std::uint32_t, kCursorCount> cursors{};
  std::uint32_t max_target = 0;
  for (const std::uint32_t target : targets) {
    const std::uint32_t is_successor = -static_cast<std::uint32_t>(target == max_target + 1);
    max_target = std::max(max_target, target);
    std::uint32_t is_searching = ~is_successor;  // All ones until a cursor has matched.
    std::uint32_t token = kSuccessorToken;
    std::uint32_t moved = target;
    for (unsigned index = 0; index < kCursorCount; ++index) {
      const std::uint32_t cursor = cursors[index];
      const std::uint32_t is_match =
          is_searching & -static_cast<std::uint32_t>(target - cursor - 1 < kMaxStep);
      token |= ((target - cursor) * kCursorCount + index) & is_match;
      cursors[index] ^= (cursor ^ moved) & is_searching;
      moved = cursor;
      is_searching ^= is_match;
    }
    *tokens++ = token | (kEscapeToken & is_searching);
    *escape = target;
    escape += is_searching & 1;
  }
  escapes.resize(escape - escapes.data());
  return escapes;
}

void compress_escapes(Buffer<std::uint32_t> escapes, ByteWriter& writer) {
  std::array<std::uint32_t, 1 << kSlotBits> last_escapes{};
  Bytes slots(escapes.size());
  std::byte* next_slot = slots.data();
  for (std::uint32_t& escape : escapes) {
    const std::uint32_t slot = hash_to_slot(escape >> kRangeBits, kSlotBits);
    *next_slot++ = static_cast<std::byte>(slot);
    escape = encode_zigzag(escape - std::exchange(last_escapes[slot], escape));
  }
  compress_stream(slots, writer);
  compress_planes<std::uint32_t>(escapes, writer);
}

Buffer<std::uint32_t> decompress_escapes(ByteReader& reader, std::size_t max_count) {
  const Bytes slots = decompress_stream(reader, max_count);
  Buffer<std::uint32_t> escapes;
  decompress_planes(reader, max_count, escapes);
  if (escapes.size() != slots.size())
    throw CorruptDataError("streams of escaped targets disagree in their sizes");
  std::array<std::uint32_t, 256> last_escapes{};
  const std::byte* slot = slots.data();
  for (std::uint32_t& escape : escapes)
    escape = last_escapes[std::to_integer<unsigned>(*slot++)] += decode_zigzag(escape);
  return escapes;
}

}  // namespace

void compress_sequential_targets(std::span<const std::uint32_t> targets, ByteWriter& writer) {
  Buffer<std::uint8_t> tokens(targets.size() + 1);
  tokens.back() = kSuccessorToken;
  Buffer<std::uint32_t> escapes = choose_tokens(targets, tokens.data());
  Bytes token_pairs(tokens.size() / 2);
  const std::uint8_t* token = tokens.data();
  for (std::byte& pair : token_pairs) {
    pair = static_cast<std::byte>(token[0] | token[1] << kTokenBits);
    token += 2;
  }
  compress_stream(token_pairs, writer);
  compress_escapes(std::move(escapes), writer);
}

void decompress_sequential_targets(ByteReader& reader, std::size_t count, Buffer<std::uint32_t>& targets) {
  const Bytes token_pairs = decompress_stream(reader, (count + 1) / 2);
  Buffer<std::uint32_t> escapes = decompress_escapes(reader, count);
  std::size_t escape_count = 0;
  for (const std::byte pair : token_pairs) {
    escape_count += static_cast<unsigned>((pair & std::byte{0xF}) == std::byte{kEscapeToken}) +
                    static_cast<unsigned>(pair >> kTokenBits == std::byte{kEscapeToken});
  }
  if (token_pairs.size() != (count + 1) / 2 || escape_count != escapes.size())
    throw CorruptDataError("streams of sequential targets disagree in their sizes");
  escapes.push_back(0);
  targets.resize(2 * token_pairs.size());
  const std::uint32_t* escape = escapes.data();
  std::uint32_t* output = targets.data();
  Cursors cursors = simd::Zero(kCursorTag);
  Cursors max_target = simd::Zero(kCursorTag);
  const auto decode_token = [&](unsigned token) {
    const TokenMove& move = kTokenMoves[token];
    const std::uint32_t is_escape = -static_cast<std::uint32_t>(token == kEscapeToken);
    const std::uint32_t addend =
        (*escape & is_escape) + token / kCursorCount + static_cast<std::uint32_t>(token == kSuccessorToken);
    escape += is_escape & 1;
    const Cursors successor_base = simd::AndNot(simd::Set(kCursorTag, move.target_mask[0]), max_target);
    const Cursors target =
        simd::Add(simd::Add(shuffle_cursors(cursors, move.cursor_bytes), simd::Set(kCursorTag, addend)),
                  successor_base);
    cursors = move_cursors(cursors, move, target);
    max_target = simd::Max(max_target, target);
    *output++ = simd::GetLane(target);
  };
  for (const std::byte pair : token_pairs) {
    decode_token(std::to_integer<unsigned>(pair) & 0xF);
    decode_token(std::to_integer<unsigned>(pair) >> kTokenBits);
  }
  targets.resize(count);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
