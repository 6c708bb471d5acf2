#include "verify/checks/jumps.h"

#include "shard/shard_io.h"
#include "verify/kernels/keyed_hash.h"
#include "verify/kernels/row_edges.h"
#include "verify/kernels/row_sweep.h"

namespace dfamin::verify {
namespace {

/// The right-hand side of the equation in automaton/certificate.h. `target_value` is the greatest value of
/// the targets on which it depends.
std::uint64_t evaluate_equation(JumpRule rule, const JumpRecord& record, std::uint64_t target_value) {
  if (rule == JumpRule::kPathHash)
    return (record.parameter + Uint128{kPathHashMultiplier} * target_value) % kPathHashModulus;
  if (target_value >> 32 > std::uint64_t{record.parameter} + 1) return target_value - join_words(1, 0);
  return record.source_tag == 0 ? 0 : join_words(record.parameter, record.source_tag);
}

void check_jump_headers(std::span<const JumpCertificate> jumps, std::uint32_t symbol_count) {
  for (const JumpCertificate& jump : jumps) {
    if (jump.round == 0 || std::ranges::count(jumps, jump.round, &JumpCertificate::round) != 1) {
      fail_check("a jump has round {}, expected a positive round without another jump", jump.round);
    }
    if (jump.rule != JumpRule::kDistance && jump.rule != JumpRule::kPathHash) {
      fail_check("the jump of round {} has the unknown rule {}", jump.round,
                 static_cast<std::uint32_t>(jump.rule));
    }
    if (jump.symbol >= symbol_count) {
      fail_check("the jump of round {} has symbol {}, expected less than symbol_count {}", jump.round,
                 jump.symbol, symbol_count);
    }
  }
}

/// Collective. Returns the records of the local output states, which are those of their representatives.
Buffer<JumpRecord> read_jump_records(const Context& context, std::span<const StateId> state_map,
                                     const JumpCertificate& jump) {
  const Shard& shard = context.shard;
  Buffer<JumpRecord> records = read_column<JumpRecord>(shard, jump.records);
  std::size_t count = 0;
  for (const Chunk& chunk : shard.chunks) {
    StateId next_state = context.layout.get_ranges()[chunk.first_index >> shard.chunk_bits].first_state;
    for (StateId row = 0; row < chunk.state_count; ++row) {
      if (state_map[chunk.first_index + row] != next_state) continue;
      records[count++] = records[chunk.first_index + row];
      ++next_state;
    }
  }
  records.resize(count);
  return records;
}

/// Checks the equation of one jump. Reads only pieces with an active state, and fetches only their targets.
class EquationCheck {
 public:
  EquationCheck(const Context& context, const JumpCertificate& jump, std::span<const JumpRecord> records)
      : context_(context), jump_(jump), records_(records), values_(context) {
    for (const Chunk& range : context.layout.get_ranges()) {
      std::ranges::transform(records.subspan(range.first_index, range.state_count),
                             values_.select_range(range).begin(), &JumpRecord::value);
    }
  }

  void check_all_rows(std::uint32_t sweep) {
    std::vector<LocalPiece> pieces = context_.output_pieces;
    std::erase_if(pieces, [&](const LocalPiece& piece) {
      return std::ranges::none_of(records_.subspan(piece.first_index, piece.location.row_count),
                                  &JumpRecord::is_active);
    });
    Progress& progress = context_.progress;
    const auto check_batch = [&](const RowBatch& batch) {
      fetch_patch_values(batch);
      visit_active_rows(batch, std::bind_front(&EquationCheck::check_row, this));
    };
    const auto finish_range = [&](StateId end_state) {
      if (progress.is_save_due()) progress.save_position(sweep, end_state);
    };
    sweep_rows(context_, {sweep, std::move(pieces), context_.layout.get_shape(), check_batch, finish_range});
  }

 private:
  /// Calls `visit(piece, row, record)` for each active state, while `edges_` has the edges of its piece.
  template <typename Visit>
  void visit_active_rows(const RowBatch& batch, Visit visit) {
    for (const RowPiece& piece : batch.pieces) {
      if (std::exchange(listed_state_, piece.range.first_state) != piece.range.first_state)
        edges_.list_edges(piece.rows);
      const std::span<const JumpRecord> records = piece.select_rows(records_);
      for (StateId row = 0; row < records.size(); ++row) {
        if (records[row].is_active()) visit(piece, row, records[row]);
      }
    }
  }

  bool depends_on_edge(const RowEdge& edge) const {
    return jump_.rule == JumpRule::kDistance || edge.has_symbol(jump_.symbol);
  }

  void fetch_patch_values(const RowBatch& batch) {
    value_indexes_.assign(batch.patch_targets.size(), 0);
    visit_active_rows(batch, [&](const RowPiece& piece, StateId row, const JumpRecord&) {
      for (const RowEdge& edge : edges_.get_edges(row)) {
        if (depends_on_edge(edge)) value_indexes_[piece.first_patch + edge.patch] = 1;
      }
    });
    Buffer<StateId> targets(value_indexes_.size());
    std::uint32_t count = 0;
    for (std::size_t patch = 0; patch < targets.size(); ++patch) {
      targets[count] = batch.patch_targets[patch];
      count += std::exchange(value_indexes_[patch], count);
    }
    values_.read_values(std::span(targets).first(count), fetched_values_);
  }

  void check_row(const RowPiece& piece, StateId row, const JumpRecord& record) const {
    std::uint64_t maximum = 0;
    for (const RowEdge& edge : edges_.get_edges(row)) {
      if (depends_on_edge(edge))
        maximum = std::max(maximum, fetched_values_[value_indexes_[piece.first_patch + edge.patch]]);
    }
    if (const std::uint64_t expected = evaluate_equation(jump_.rule, record, maximum);
        record.value != expected) {
      fail_check("jump of round {}: output state {} has value {:#x}, expected {:#x}", jump_.round,
                 piece.range.first_state + row, record.value, expected);
    }
    ++context_.progress.totals.jump_equation_count;
  }

  const Context& context_;
  const JumpCertificate& jump_;
  std::span<const JumpRecord> records_;
  OutputArray<std::uint64_t> values_;
  Buffer<std::uint64_t>
      fetched_values_;  ///< Of the patch targets of the batch that an active state depends on.
  Buffer<std::uint32_t> value_indexes_;  ///< For each such patch, its index in `fetched_values_`.
  RowEdges edges_;
  StateId listed_state_ = kNoState;  ///< The first state of the piece of `edges_`.
};

void add_jump_terms(const Context& context, std::uint32_t jump_round, std::span<const JumpRecord> records,
                    const Splits& splits, std::span<JumpTerms> terms) {
  const std::uint64_t seed = context.progress.get_seed();
  SubBlockList sub_blocks;
  for (const Chunk& range : context.layout.get_ranges()) {
    splits.list_sub_blocks(range, sub_blocks);
    for (std::size_t index = 0; index < sub_blocks.list.size(); ++index) {
      const SubBlock& sub_block = sub_blocks.list[index];
      if (sub_block.round < jump_round) continue;
      const JumpRecord& record = records[range.first_index + sub_block.row];
      JumpTerms& term = terms[sub_blocks.first_index + index];
      std::uint64_t value = record.value;
      if (sub_block.round == jump_round && record.is_active()) term.distinguishing = std::exchange(value, 0);
      term.common =
          hash_to_64_bits(seed, term.common, join_words(record.parameter, record.source_tag), value);
    }
  }
}

}  // namespace

Buffer<JumpTerms> check_jumps(const Context& context, std::span<const StateId> state_map,
                              const Splits& splits) {
  const std::vector<JumpCertificate>& jumps = context.task.quotient.jumps;
  if (jumps.empty()) return {};
  check_jump_headers(jumps, context.shard.shape.symbol_count);
  Buffer<JumpTerms> terms(splits.get_sub_block_count(), JumpTerms{});
  std::uint64_t active_count = 0;
  for (std::uint32_t index = 0; index < jumps.size(); ++index) {
    const Buffer<JumpRecord> records = read_jump_records(context, state_map, jumps[index]);
    active_count += std::ranges::count_if(records, &JumpRecord::is_active);
    EquationCheck(context, jumps[index], records).check_all_rows(kFirstJumpSweep + index);
    add_jump_terms(context, jumps[index].round, records, splits, terms);
  }
  // The coverage total: a faulty saved position could skip equations.
  const auto [checked_count, expected_count] = sum_over_ranks(
      context.shard.communicator, std::array{context.progress.totals.jump_equation_count, active_count});
  if (checked_count != expected_count)
    fail_check("{} jump equations were checked, expected {}", checked_count, expected_count);
  return terms;
}

}  // namespace dfamin::verify
