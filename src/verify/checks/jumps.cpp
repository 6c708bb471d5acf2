#include "verify/checks/jumps.h"

#include "verify/kernels/keyed_hash.h"
#include "verify/kernels/target_values.h"

namespace dfamin::verify {
namespace {

/// The right-hand side of the equation in automaton/certificate.h. `target_value` is the greatest value of
/// the targets on which it depends.
std::uint64_t evaluate_equation(JumpRule rule, const JumpRecord& record, std::uint64_t target_value) {
  if (rule == JumpRule::kPathHash)
    return (record.parameter + Uint128{kPathHashMultiplier} * target_value) % kPathHashModulus;
  const std::uint64_t own_value =
      record.source_tag == 0 ? 0 : join_words(record.parameter, record.source_tag);
  return std::max(own_value, target_value >> 32 > record.parameter ? target_value - join_words(1, 0) : 0);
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

/// Collective. Checks the equation of each active state. Reads only the pieces that have one.
void check_equations(const Context& context, const JumpCertificate& jump, std::span<const JumpRecord> records,
                     std::uint32_t sweep) {
  const OutputArray<std::uint64_t> values(context);
  for (const Chunk& range : context.layout.get_ranges()) {
    std::ranges::transform(records.subspan(range.first_index, range.state_count),
                           values.select_range(range).begin(), &JumpRecord::value);
  }
  std::vector<LocalPiece> pieces = context.output_pieces;
  std::erase_if(pieces, [&](const LocalPiece& piece) {
    return std::ranges::none_of(records.subspan(piece.first_index, piece.location.row_count),
                                &JumpRecord::is_active);
  });

  Progress& progress = context.progress;
  const auto check_batch = [&](const RowBatch& batch) {
    Buffer<std::uint32_t> is_active;
    for (const RowPiece& piece : batch.pieces) {
      for (const JumpRecord& record : piece.select_rows(records))
        is_active.push_back(record.is_active() ? 1 : 0);
    }
    const Buffer<std::uint64_t> target_values =
        jump.rule == JumpRule::kPathHash ? fetch_symbol_values(values, batch, is_active, jump.symbol)
                                         : fetch_greatest_values(values, batch, is_active);
    const std::uint64_t* target_value = target_values.data();
    for (const RowPiece& piece : batch.pieces) {
      for (StateId row = 0; row < piece.range.state_count; ++row, ++target_value) {
        const JumpRecord& record = piece.select_rows(records)[row];
        if (!record.is_active()) continue;
        const std::uint64_t expected = evaluate_equation(jump.rule, record, *target_value);
        if (record.value != expected) {
          fail_check("jump of round {}: output state {} has value {:#x}, expected {:#x}", jump.round,
                     piece.range.first_state + row, record.value, expected);
        }
        ++progress.totals.jump_equation_count;
      }
    }
  };
  const auto finish_range = [&](StateId end_state) {
    if (progress.is_save_due()) progress.save_position(sweep, end_state);
  };
  sweep_rows(context, {sweep, std::move(pieces), context.layout.get_shape(), check_batch, finish_range});
}

void add_jump_terms(const Context& context, std::uint32_t jump_round, std::span<const JumpRecord> records,
                    const Splits& splits, std::span<JumpTerms> terms) {
  const std::uint64_t seed = context.progress.get_seed();
  SubblockList subblocks;
  for (const Chunk& range : context.layout.get_ranges()) {
    splits.list_subblocks(range, subblocks);
    for (std::size_t index = 0; index < subblocks.list.size(); ++index) {
      const Subblock& subblock = subblocks.list[index];
      if (subblock.round < jump_round) continue;
      const JumpRecord& record = records[range.first_index + subblock.row];
      JumpTerms& term = terms[subblocks.first_index + index];
      std::uint64_t value = record.value;
      if (subblock.round == jump_round && record.is_active()) term.distinguishing = std::exchange(value, 0);
      term.common =
          hash_to_64_bits(seed, term.common, join_words(record.parameter, record.source_tag), value);
    }
  }
}

}  // namespace

Buffer<JumpTerms> check_jumps(const Context& context, const Splits& splits) {
  const std::vector<JumpCertificate>& jumps = context.task.quotient.jumps;
  if (jumps.empty()) return {};
  check_jump_headers(jumps, context.shard.shape.symbol_count);
  Buffer<JumpTerms> terms(splits.get_subblock_count(), JumpTerms{});
  std::uint64_t active_count = 0;
  for (std::uint32_t index = 0; index < jumps.size(); ++index) {
    const auto records = context.reader.read_records<JumpRecord>(jumps[index].records);
    active_count += std::ranges::count_if(records, &JumpRecord::is_active);
    check_equations(context, jumps[index], records, kFirstJumpSweep + index);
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
