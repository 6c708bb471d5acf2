#include "tests/verify/stored_proof.h"

#include "automaton/record_piece.h"
#include "base/record_codec.h"
#include "collective/in_process.h"
#include "rows/row_codec.h"
#include "rows/row_digest.h"

namespace dfamin {
namespace {

/// The end of each piece, ascending. Repetitions and values beyond the last state are allowed.
using PieceEnds = std::vector<StateId>;

PieceEnds list_multiples(StateId step, StateId state_count) {
  PieceEnds ends{step};
  while (ends.back() < state_count) ends.push_back(ends.back() + step);
  return ends;
}

PieceEnds list_output_ends(const std::vector<StateId>& state_map, StateId chunk_size) {
  PieceEnds ends{0};
  for (StateId state = 0; state < state_map.size(); ++state) {
    if (state % chunk_size == 0) ends.push_back(ends.back());
    if (state_map[state] != kNoState) ends.back() = std::max(ends.back(), state_map[state] + 1);
  }
  return ends;
}

/// A target that does not fit the part version of `output` has no digest.
std::uint64_t digest_output(const Automaton& output) {
  if (std::ranges::max(output.rows.targets) > UINT32_MAX) return 0;
  return digest_shape(output.shape) + digest_rows(output.shape, 0, output.rows);
}

Dataset store_pieces(SegmentStore& store, const PieceEnds& ends, StateId state_count,
                     const std::function<Bytes(StateId, StateId)>& encode_piece) {
  DatasetWriter writer(store, Retention::kScratch);
  StateId first = 0;
  for (const StateId end : ends) {
    const StateId count = std::min(end, state_count) - first;
    if (count > 0) writer.add_piece(first, count, encode_piece(first, count));
    if (end % 3 == 0) writer.flush_segment();
    first += count;
  }
  return writer.take_segments();
}

/// Returns disjoint sets of symbols with one target each, in any order. They cover all symbols for which
/// `row` differs from `reference`, which may be empty, and some others.
std::vector<SymbolSet> draw_patches(std::span<const StateId> row, std::span<const StateId> reference,
                                    bool allows_sets, std::mt19937& random) {
  std::vector<SymbolSet> sets;
  for (std::size_t symbol = 0; symbol < row.size(); ++symbol) {
    if (!reference.empty() && row[symbol] == reference[symbol] && random() % 8 != 0) continue;
    const std::size_t first_symbol = symbol - symbol % kSymbolsPerMask;
    auto set = std::ranges::find_if(sets, [&](const SymbolSet& other) {
      return allows_sets && other.first_symbol == first_symbol &&
             row[first_symbol + std::countr_zero(other.mask)] == row[symbol] && random() % 4 != 0;
    });
    if (set == sets.end()) set = sets.insert(set, {0, first_symbol});
    set->mask |= SymbolMask{1} << (symbol - first_symbol);
  }
  if (sets.size() < row.size()) std::ranges::shuffle(sets, random);
  return sets;
}

StoredAutomaton store_rows(SegmentStore& store, const PieceEnds& ends, const Automaton& automaton,
                           std::mt19937* patch_random) {
  const auto encode_piece = [&](StateId first, StateId count) {
    DenseRows rows{automaton.rows.symbol_count};
    for (StateId state = first; state < first + count; ++state) {
      rows.labels.push_back(automaton.rows.labels[state]);
      rows.targets.append(automaton.rows.get_row(state));
    }
    if (patch_random != nullptr) return encode_rows(draw_packed_rows(rows, *patch_random), store.is_remote());
    PackedRows packed;
    pack_rows(rows, packed);
    return encode_rows(packed, store.is_remote());
  };
  return {automaton.shape, store_pieces(store, ends, automaton.rows.get_row_count(), encode_piece)};
}

template <typename Record>
Dataset store_column(SegmentStore& store, const PieceEnds& ends, const std::vector<Record>& records) {
  return store_pieces(store, ends, records.size(), [&](StateId first, StateId count) {
    return encode_records(std::span(records).subspan(first, count));
  });
}

}  // namespace

PackedRows draw_packed_rows(const DenseRows& rows, std::mt19937& random) {
  PackedRows packed{.symbol_count = rows.symbol_count, .labels = rows.labels, .patch_offsets = {0}};
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    const std::size_t reference = row - random() % (1 + std::min<std::size_t>(row, 1U << random() % 12));
    const bool allows_sets = packed.symbol_sets.size() + std::size_t{2} * rows.symbol_count <= UINT16_MAX;
    const std::vector<SymbolSet> sets = draw_patches(
        rows.get_row(row), reference == row ? std::span<const StateId>() : rows.get_row(reference),
        allows_sets, random);
    for (const SymbolSet& set : sets) {
      const std::size_t symbol = set.first_symbol + std::countr_zero(set.mask);
      const bool is_set = !std::has_single_bit(set.mask) ||
                          (allows_sets && sets.size() < rows.symbol_count && random() % 4 == 0);
      packed.patch_targets.push_back(rows.get_row(row)[symbol]);
      packed.patch_symbols.push_back(is_set ? rows.symbol_count + packed.symbol_sets.size() : symbol);
      if (is_set) packed.symbol_sets.push_back(set);
    }
    packed.references.push_back(reference);
    packed.patch_offsets.push_back(packed.patch_targets.size());
  }
  return packed;
}

StoredProof::StoredProof(const Proof& proof, bool is_remote, std::mt19937* patch_random)
    : store(is_remote),
      input_checksum(checksum_rows(0, proof.input.rows)),
      expected_digest(digest_output(proof.output)),
      expected_state_map(proof.state_map) {
  const StateId chunk_size = 1U << get_chunk_bits(proof.input.shape);
  const PieceEnds chunk_ends = list_multiples(chunk_size, proof.input.shape.state_count);
  const PieceEnds output_ends = list_output_ends(proof.state_map, chunk_size);
  input = store_rows(store, list_multiples(chunk_size / 2, proof.input.shape.state_count), proof.input,
                     patch_random);
  quotient = {store_rows(store, output_ends, proof.output, patch_random),
              store_column(store, chunk_ends, proof.state_map),
              store_column(store, output_ends, proof.lineage),
              store_column(store, chunk_ends, proof.search_depths)};
  quotient.rules = proof.rules;
  if (proof.rules.empty()) return;
  quotient.records =
      store_pieces(store, output_ends, proof.records.size(), [&](StateId first, StateId count) {
        RecordPiece piece{.offsets = {0}};
        for (const std::vector<CertificateRecord>& records : std::span(proof.records).subspan(first, count)) {
          piece.records.append(records);
          piece.offsets.push_back(piece.records.size());
        }
        return encode_record_piece(piece);
      });
}

std::string StoredProof::get_verdict(const RunOptions& options) {
  const Placement placement(input.shape, options.rank_count);
  // Only rank 0 has the datasets.
  const StoredAutomaton input_header{input.shape};
  Quotient quotient_header{.output = {quotient.output.shape}, .rules = quotient.rules};
  if (options.edit_header) options.edit_header(quotient_header);

  std::vector<std::string> verdicts(options.rank_count, kAccepted);
  run_in_process(options.rank_count, [&](Communicator& communicator) {
    Shard shard(communicator, store, placement, {.shares_memory = !store.is_remote()});
    shard.memory = options.memory;
    VerificationTask task{shard.rank == 0 && !options.edit_loaded_input ? input : input_header,
                          input_checksum,
                          shard.rank == 0 ? quotient : quotient_header,
                          options.saved_progress,
                          options.save_progress,
                          std::chrono::milliseconds(0),
                          options.batch_bytes};
    task.is_resumed = options.is_resumed;
    if (options.save_seed) {
      task.progress_interval = std::chrono::seconds(1);
      task.get_time = [random = std::mt19937(*options.save_seed),
                       time = std::chrono::steady_clock::time_point()]() mutable {
        return time += std::chrono::seconds(random() % 3 == 0 ? 1 : 0);
      };
    }
    std::vector<LoadedPiece> loaded;
    if (options.edit_loaded_input) {
      visit_pieces(store, input.rows, [&](const Piece& piece) {
        if (placement.locate_state(piece.first_state).rank == shard.rank) loaded.emplace_back(piece);
      });
      options.edit_loaded_input(loaded);
      task.take_loaded_input = [&] { return loaded; };
    }
    try {
      const VerifiedResult result = verify_quotient(shard, task);
      EXPECT_EQ(result.digest, expected_digest);
      for (const auto& [piece, digest] : result.pieces.state_map) {
        const auto expected = std::span(expected_state_map).subspan(piece.first_state, piece.row_count);
        EXPECT_EQ(digest, digest_state_map(piece.first_state, expected));
      }
    } catch (const VerificationError& error) {
      verdicts[shard.rank] = error.what();
    }
  });
  EXPECT_THAT(verdicts, testing::Each(verdicts[0]));
  return verdicts[0];
}

std::vector<Dataset*> StoredProof::list_datasets() {
  std::vector<Dataset*> datasets{&input.rows, &quotient.output.rows, &quotient.state_map, &quotient.lineage,
                                 &quotient.search_depths};
  if (!quotient.records.empty()) datasets.push_back(&quotient.records);
  return datasets;
}

void expect_verdict_after_sparse_saves(const Proof& proof, const std::string& expected) {
  constexpr std::uint32_t kSeedCount = 8;
  // With the first, each range has one task of a rank.
  const std::array<std::size_t, 2> batch_sizes{1, proof.state_map.size() * 16 + 1};
  StoredProof stored(proof, /*is_remote=*/true);
  const auto list_saves = [&](std::uint32_t seed, ByteSpan saved_progress) {
    std::vector<Bytes> saves;
    EXPECT_THAT(stored.get_verdict({.rank_count = 1 + seed % 3,
                                    .batch_bytes = batch_sizes[seed % 2],
                                    .saved_progress = saved_progress,
                                    .save_progress = [&](Bytes save) { saves.push_back(std::move(save)); },
                                    .save_seed = seed}),
                HasSubstr(expected))
        << "seed " << seed;
    return saves;
  };
  std::uint32_t next_seed = kSeedCount;
  for (std::uint32_t seed = 0; seed < kSeedCount; ++seed) {
    for (const Bytes& save : list_saves(seed, {})) {
      const std::vector<Bytes> later_saves = list_saves(next_seed++, save);
      if (!later_saves.empty()) list_saves(next_seed / 2, later_saves.back());
    }
  }
  EXPECT_GT(next_seed, 2 * kSeedCount);
}

void expect_verdict(const Proof& proof, const std::string& expected) {
  for (const bool is_remote : {false, true}) {
    StoredProof stored(proof, is_remote);
    for (const Rank rank_count : {1, 3}) {
      EXPECT_THAT(stored.get_verdict({rank_count}), HasSubstr(expected))
          << "rank_count " << rank_count << ", is_remote " << is_remote;
    }
  }
}

}  // namespace dfamin
