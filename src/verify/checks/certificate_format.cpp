#include "verify/checks/certificate_format.h"

#include "automaton/record_piece.h"
#include "rows/lineage.h"
#include "shard/range_reader.h"
#include "verify/kernels/rule_index.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

void check_rules(std::span<const RoundRule> rules, std::uint32_t symbol_count) {
  constexpr std::size_t kMaxRuleCount = std::size_t{1} << (32 - RecordKey::kRuleShift);
  if (rules.size() > kMaxRuleCount)
    fail_check("the certificate has {} rules, expected at most {}", rules.size(), kMaxRuleCount);
  for (std::uint32_t previous_round = 0; const auto& [round, rule, lanes] : rules) {
    if (round <= previous_round || round > kMaxRound)
      fail_check("a rule has round {}, expected {} to {}", round, previous_round + 1, kMaxRound);
    previous_round = round;
    if (rule != JumpRule::kDistance && rule != JumpRule::kPathHash)
      fail_check("round {} has the unknown rule {}", round, static_cast<std::uint32_t>(rule));
    if (lanes.empty() != (rule == JumpRule::kDistance) || lanes.size() > kMaxLaneCount) {
      fail_check("the rule of round {} has {} lanes, expected 1 to {} for a path hash and otherwise 0", round,
                 lanes.size(), kMaxLaneCount);
    }
    for (const auto [symbol, next_lane] : lanes) {
      if (symbol < symbol_count && next_lane < lanes.size()) continue;
      fail_check("the rule of round {} has symbol {} and next_lane {}, expected less than {} and {}", round,
                 symbol, next_lane, symbol_count, lanes.size());
    }
  }
}

LocalCertificate::Origin convert_lineage(StateId state, Lineage lineage, StateCount state_count) {
  if (lineage.parent == kNoState) return {state, kRootBirth, 0};
  if (lineage.parent >= state_count || lineage.birth_round > kMaxRound) {
    fail_check("output state {} has parent {} and birth_round {}, expected at most {} and {}", state,
               StateId{lineage.parent}, lineage.birth_round, state_count - 1, kMaxRound);
  }
  return {lineage.parent, get_birth(lineage.birth_round), 0};
}

void append_records(StateId state, std::span<const CertificateRecord> stored, const RuleIndex& rules,
                    Buffer<Record>& records) {
  for (const CertificateRecord& record : stored) {
    const std::uint32_t rule_index = rules.find_first_rule(record.round);
    const RecordKey key(rule_index, record.kind, record.lane);
    if (rules.get_round(rule_index) != record.round || record.round > kMaxRound ||
        record.kind > RecordKind::kValue ||
        record.lane >= (record.kind == RecordKind::kValue ? kMaxLaneCount : 1) ||
        (&record != stored.data() && key <= records.back().key)) {
      fail_check("output state {} has a record of round {}, kind {} and lane {} that is invalid or repeated",
                 state, record.round, static_cast<std::uint32_t>(record.kind), record.lane);
    }
    records.push_back({key, record.value});
  }
}

}  // namespace

LocalCertificate read_certificate(const Context& context, const OutputPieces& pieces) {
  check_rules(context.task.quotient.rules, context.shard.shape.symbol_count);
  const bool has_records = !pieces.records.empty();
  std::vector<SegmentRange> ranges;
  for (std::size_t index = 0; index < pieces.lineage.size(); ++index) {
    ranges.push_back(pieces.lineage[index].range);
    if (has_records) ranges.push_back(pieces.records[index].range);
  }
  RangeReader reader(context.shard.store, std::move(ranges), context.task.get_batch_bytes());
  const RuleIndex rules(context.task.quotient.rules);
  const StateCount state_count = context.layout.get_shape().state_count;

  LocalCertificate certificate;
  auto& [origins, records] = certificate;
  origins.reserve(context.layout.get_local_count() + std::size_t{1});
  for (const PieceLocation& piece : pieces.lineage) {
    const auto lineage =
        decode_column_piece(piece, reader.read_next().bytes, sizeof(Lineage)).reinterpret_as<Lineage>();
    const RecordPiece stored =
        has_records ? decode_record_piece(reader.read_next().bytes, lineage.size()) : RecordPiece{};
    if (records.size() + stored.records.size() > UINT32_MAX)
      throw_narrowing_error(records.size() + stored.records.size(), UINT32_MAX);
    StateId state = to_id(piece.first_state);
    for (std::size_t row = 0; row < lineage.size(); ++row, ++state) {
      origins.push_back(convert_lineage(state, lineage[row], state_count));
      origins.back().first_record = narrow_cast(records.size());
      if (origins.back().birth == kRootBirth) ++context.progress.totals.root_count;
      if (has_records) append_records(state, stored.get_records(row), rules, records);
    }
  }
  origins.push_back({kNoState, kRootBirth, narrow_cast(records.size())});
  records.shrink_to_fit();
  return certificate;
}

void check_root_count(const Totals& totals) {
  if (totals.root_count != 1) fail_check("the lineage has {} roots, expected 1", totals.root_count);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
