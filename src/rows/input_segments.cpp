#include "rows/input_segments.h"

#include <fmt/core.h>

#include <variant>

#include "base/ordered_pipeline.h"
#include "rows/legacy_pieces.h"
#include "rows/piece_sorter.h"
#include "rows/row_codec.h"
#include "rows/row_dataset.h"
#include "rows/row_digest.h"
#include "rows/row_hasher.h"
#include "rows/row_set.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

void add_to_summary(SegmentSummary& summary, const InputPiece& piece, ByteSpan encoded) {
  if (is_permuted_piece(encoded)) ++summary.permuted_piece_count;
  if (summary.piece_count++ == 0) summary.range.first_state = piece.range.first_state;
  summary.range.row_count += piece.range.row_count;
  summary.patch_count += piece.patch_count;
  summary.checksum += piece.checksum;
}

/// Makes a segment of each piece, so that the one thread that consumes the pieces copies nothing.
StoredInput store_part(SegmentStore& store, const Part& part, const ReadOptions& options) {
  const auto encode_segment = [&](const DenseRows& rows, PackedRows& packed, InputPiece& piece) {
    pack_rows(rows, packed, store.is_remote());
    piece.encoded = encode_row_segment(piece.range.first_state, packed, store.is_remote());
  };
  StoredInput input{{part.shape}};
  read_part(part, options, encode_segment, [&](InputPiece piece) {
    input.automaton.rows.push_back({store.put_segment(std::move(piece.encoded), Retention::kInput).get(),
                                    piece.range.first_state, piece.range.get_end_state(), /*piece_count=*/1});
    input.checksum += piece.checksum;
  });
  return input;
}

}  // namespace

void read_input_segments(const Part& part, const ReadOptions& options,
                         const std::function<void(InputSegment)>& consume) {
  SegmentBuilder builder;
  SegmentSummary summary;
  const auto flush_segment = [&] { consume({std::exchange(summary, {}), builder.take_segment()}); };
  const auto add_piece = [&](const InputPiece& piece) {
    if (builder.is_full(piece.encoded.size())) flush_segment();
    builder.add_piece(piece.range.first_state, piece.range.row_count, piece.encoded);
    add_to_summary(summary, piece, piece.encoded);
  };
  read_compressed_pieces(part, options, [&](InputPiece piece) {
    if (options.piece_version == PieceVersion::kCurrent) return add_piece(piece);
    const Piece source{piece.range.first_state, piece.range.row_count, {.bytes = piece.encoded}};
    convert_to_legacy_pieces(part.shape, source, DigestFormula::kCurrent, [&](LegacyPiece legacy) {
      // The checksums add up to that of the file's records, so the receiver detects an error of the
      // conversion.
      if (legacy.range.get_end_state() == piece.range.get_end_state()) legacy.checksum = piece.checksum;
      piece.checksum -= legacy.checksum;
      add_piece({.range = legacy.range, .checksum = legacy.checksum, .encoded = std::move(legacy.encoded)});
    });
  });
  if (summary.piece_count > 0) flush_segment();
}

StoredInput store_parts(SegmentStore& store, std::span<const Part> parts, const ReadOptions& options) {
  StoredInput input{{parts[0].shape}};
  // Only one thread can decompress a part, so compressed parts are read side by side.
  const unsigned reader_count = narrow_cast(std::clamp<std::size_t>(
      std::ranges::count_if(parts, [](const Part& part) { return part.format.is_compressed; }), 1,
      (options.thread_count + 1) / 2));
  const ReadOptions part_options{options.thread_count / reader_count,
                                 options.partition_memory_bytes / reader_count};
  OrderedPipeline<std::monostate, StoredInput> pipeline(reader_count, [&](const StoredInput& stored) {
    std::ranges::copy(stored.automaton.rows, std::back_inserter(input.automaton.rows));
    input.checksum += stored.checksum;
  });
  for (const Part& part : parts) {
    pipeline.submit_task([&](std::monostate& /*scratch*/) { return store_part(store, part, part_options); });
  }
  pipeline.drain_results();
  return input;
}

ValidSegment validate_input_segment(ByteSpan content, const Shape& shape, const RowHashKey& key,
                                    DigestFormula formula) {
  const unsigned chunk_bits = get_chunk_bits(shape);
  const RowHasher hasher(key, shape.symbol_count);
  ValidSegment valid;
  SegmentSummary& summary = valid.summary;
  RowSetCodec codec(shape);
  for (const Piece& piece : parse_segment({.bytes = content})) {
    const auto require = [&](bool condition, std::string_view reason) {
      if (!condition) throw CorruptDataError(fmt::format("piece at state {} {}", piece.first_state, reason));
    };
    const StateRange range{piece.first_state, piece.row_count};
    require(summary.piece_count == 0 || range.first_state == summary.range.get_end_state(), "follows a gap");
    require(range.get_end_state() <= shape.state_count, "ends after state_count");
    require(is_permuted_piece(piece.encoded.bytes) ||
                range.first_state >> chunk_bits == (range.get_end_state() - 1) >> chunk_bits,
            "crosses a chunk boundary");
    const auto& [states, rows, window_count] = codec.decode_piece(piece);
    valid.min_state = std::min({valid.min_state, range.first_state, StateNumber{std::ranges::min(states)}});
    valid.max_state =
        std::max({valid.max_state, range.get_end_state() - 1, StateNumber{std::ranges::max(states)}});
    valid.max_label = std::max(valid.max_label, std::ranges::max(rows.labels));
    std::uint64_t checksum = 0;
    unpack_batches(rows, states, [&](std::span<const StateId> batch_states, std::span<const StateId> table) {
      valid.digest += digest_table(shape, batch_states, table, formula);
      valid.hash += hasher.hash_table(batch_states, table);
      checksum += checksum_table(batch_states, table);
    });
    if (is_permuted_piece(piece.encoded.bytes)) {
      valid.state_hash += hasher.hash_states(states);
      valid.position_hash += hasher.hash_states(list_states(range.first_state, range.row_count));
    }
    add_to_summary(summary, {.range = range, .checksum = checksum, .patch_count = rows.patch_targets.size()},
                   piece.encoded.bytes);
  }
  if (summary.piece_count == 0) throw CorruptDataError("segment has no piece");
  return valid;
}

std::optional<LabeledState> find_unknown_label(ByteSpan content, const Shape& shape,
                                               const std::function<bool(Label)>& is_known) {
  RowSetCodec codec(shape);
  Label known_label = 0;
  for (const Piece& piece : parse_segment({.bytes = content})) {
    const auto& [states, rows, window_count] = codec.decode_piece(piece);
    for (std::size_t row = 0; row < states.size(); ++row) {
      const Label label = rows.labels[row];
      if (label != 0 && std::exchange(known_label, label) != label && !is_known(label))
        return LabeledState{states[row], label};
    }
  }
  return std::nullopt;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
