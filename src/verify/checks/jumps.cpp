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
void check_equations(const Context& context, const JumpCertificate& jump,
                     const OutputArray<JumpRecord>& records, std::uint32_t sweep) {
  const JumpValueLookup values(context.shard, context.layout, context.layout.get_ranges(),
                               records.get_memory());
  const auto add_records = [&](const Chunk& range, PieceTask& task) {
    task.add_column(records.select_range(range));
    return std::ranges::any_of(records.select_range(range), &JumpRecord::is_active);
  };

  Progress& progress = context.progress;
  const auto check_batch = [&](const RowBatch& batch) {
    Buffer<std::uint32_t> is_active;
    for (const RowPiece& piece : batch.pieces) {
      for (const JumpRecord& record : piece.select_rows<JumpRecord>(0))
        is_active.push_back(record.is_active() ? 1 : 0);
    }
    const Buffer<std::uint64_t> target_values =
        jump.rule == JumpRule::kPathHash ? fetch_symbol_values(values, batch, is_active, jump.symbol)
                                         : fetch_greatest_values(values, batch, is_active);
    const std::uint64_t* target_value = target_values.data();
    for (const RowPiece& piece : batch.pieces) {
      for (StateId row = 0; row < piece.rows.get_row_count(); ++row, ++target_value) {
        const JumpRecord& record = piece.select_rows<JumpRecord>(0)[row];
        if (!record.is_active()) continue;
        const std::uint64_t expected = evaluate_equation(jump.rule, record, *target_value);
        if (record.value != expected) {
          fail_check("jump of round {}: output state {} has value {:#x}, expected {:#x}", jump.round,
                     piece.first_state + row, record.value, expected);
        }
        ++progress.totals.jump_equation_count;
      }
    }
  };
  const auto finish_range = [&](StateId end_state) {
    if (progress.is_save_due()) progress.save_position(sweep, end_state);
  };
  sweep_rows(context, {sweep, make_output_tasks(context, add_records), check_batch, finish_range});
}

void add_jump_terms(const Chunk& range, std::span<const JumpRecord> records, std::uint32_t jump_round,
                    SubblockTerms& terms) {
  terms.add_terms(range,
                  [=](const Subblock& subblock,
                      std::uint64_t& distinguishing) -> std::optional<SubblockTerms::CommonTerm> {
                    if (subblock.round < jump_round) return std::nullopt;
                    JumpRecord record = records[subblock.row];
                    if (subblock.round == jump_round && record.is_active())
                      distinguishing = std::exchange(record.value, 0);
                    return {{join_words(record.parameter, record.source_tag), record.value}};
                  });
}

}  // namespace

void check_jumps(const Context& context, SubblockTerms& terms) {
  const std::vector<JumpCertificate>& jumps = context.task.quotient.jumps;
  if (jumps.empty()) return;
  check_jump_headers(jumps, context.shard.shape.symbol_count);
  const OutputArray<JumpRecord> records(context);
  std::uint64_t active_count = 0;
  for (std::uint32_t index = 0; index < jumps.size(); ++index) {
    context.reader.visit_records<JumpRecord>(
        jumps[index].records, [&](const Chunk& range, std::span<const JumpRecord> stored) {
          std::ranges::copy(stored, records.select_range(range).begin());
          active_count += std::ranges::count_if(stored, &JumpRecord::is_active);
          add_jump_terms(range, stored, jumps[index].round, terms);
        });
    check_equations(context, jumps[index], records, kFirstJumpSweep + index);
    terms.check_common_terms("the record of a jump");
  }

  // The coverage total: a faulty saved position could skip equations.
  const auto [checked_count, expected_count] = sum_over_ranks(
      context.shard.communicator, std::array{context.progress.totals.jump_equation_count, active_count});
  if (checked_count != expected_count)
    fail_check("{} jump equations were checked, expected {}", checked_count, expected_count);
}

}  // namespace dfamin::verify
