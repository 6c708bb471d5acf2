#include "verify/checks/jumps.h"

#include "verify/kernels/keyed_hash.h"
#include "verify/kernels/target_values.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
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

/// Checks the equation of each active state.
class JumpCheck final : public OutputCheck {
 public:
  JumpCheck(const Context& context, std::uint32_t number, SubblockTerms& terms)
      : OutputCheck(number),
        context_(context),
        jump_(context.task.quotient.jumps[number - kFirstJumpCheck]),
        records_(context),
        values_(context.shard, context.layout, context.layout.get_ranges(), records_.get_memory()) {
    context.reader.visit_records<JumpRecord>(jump_.records, [&](const Chunk& range,
                                                                std::span<const JumpRecord> stored) {
      std::ranges::copy(stored, records_.select_range(range).begin());
      context.progress.totals.active_record_count += std::ranges::count_if(stored, &JumpRecord::is_active);
    });
    terms.get_splits().for_each_part<JumpRecord>(
        [&](const Chunk& range) { return records_.select_range(range); },
        [&](const SplitPart& part, std::span<const JumpRecord> records) { add_terms(part, records, terms); });
  }

  bool add_columns(const Chunk& range, PieceTask& task) const override {
    task.add_column(records_.select_range(range));
    return std::ranges::any_of(records_.select_range(range), &JumpRecord::is_active);
  }

  void check_batch(const RowBatch& batch) override {
    Buffer<std::uint32_t> is_active;
    for (const RowPiece& piece : batch.pieces) {
      for (const JumpRecord& record : piece.select_rows<JumpRecord>(get_number()))
        is_active.push_back(record.is_active() ? 1 : 0);
    }
    const Buffer<std::uint64_t> target_values =
        jump_.rule == JumpRule::kPathHash ? fetch_symbol_values(values_, batch, is_active, jump_.symbol)
                                          : fetch_greatest_values(values_, batch, is_active);
    const std::uint64_t* target_value = target_values.data();
    for (const RowPiece& piece : batch.pieces) {
      const std::span<const JumpRecord> records = piece.select_rows<JumpRecord>(get_number());
      for (RowOffset row = 0; row < records.size(); ++row, ++target_value) {
        if (!records[row].is_active()) continue;
        const std::uint64_t expected = evaluate_equation(jump_.rule, records[row], *target_value);
        if (records[row].value != expected) {
          fail_check("jump of round {}: output state {} has value {:#x}, expected {:#x}", jump_.round,
                     piece.first_state + row, records[row].value, expected);
        }
        ++context_.progress.totals.rows.jump_equation_count;
      }
    }
  }

  /// The coverage total of all jumps: a faulty saved position could skip equations.
  void check_totals(const Totals& totals) const override {
    const std::uint64_t count = totals.rows.jump_equation_count;
    if (&jump_ == &context_.task.quotient.jumps.back() && count != totals.active_record_count)
      fail_check("{} jump equations were checked, expected {}", count, totals.active_record_count);
  }

 private:
  void add_terms(const SplitPart& part, std::span<const JumpRecord> records, SubblockTerms& terms) const {
    terms.add_terms(get_number(), part,
                    [=, jump_round = jump_.round](const Subblock& subblock, std::uint64_t& distinguishing)
                        -> std::optional<SubblockTerms::CommonTerm> {
                      if (subblock.round < jump_round) return std::nullopt;
                      JumpRecord record = records[subblock.row];
                      if (subblock.round == jump_round && record.is_active())
                        distinguishing = std::exchange(record.value, 0);
                      return {{join_words(record.parameter, record.source_tag), record.value}};
                    });
  }

  const Context& context_;
  const JumpCertificate& jump_;
  OutputArray<JumpRecord> records_;
  JumpValueLookup values_;
};

}  // namespace

void add_jump_checks(const Context& context, SubblockTerms& terms, OutputSweeps& sweeps) {
  const std::vector<JumpCertificate>& jumps = context.task.quotient.jumps;
  check_jump_headers(jumps, context.shard.shape.symbol_count);
  for (std::uint32_t index = 0; index < jumps.size(); ++index)
    sweeps.add_check<JumpCheck>(kFirstJumpCheck + index, terms);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
