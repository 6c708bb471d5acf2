#include "verify/checks/certificate_format.h"

#include "automaton/record_piece.h"
#include "rows/lineage.h"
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
      if ((symbol < symbol_count || symbol == kAddendSymbol) && next_lane < lanes.size()) continue;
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

std::vector<SegmentRange> list_ranges(const OutputPieces& pieces) {
  std::vector<SegmentRange> ranges;
  for (const std::vector<PieceLocation>* list : {&pieces.lineage, &pieces.records})
    std::ranges::transform(*list, std::back_inserter(ranges), &PieceLocation::range);
  return ranges;
}

}  // namespace

std::size_t LocalCertificate::get_memory_size() const {
  std::size_t size = std::span(origins).size_bytes();
  for (const StoredRecords& piece : record_pieces) size += std::span(piece.records).size_bytes();
  return size;
}

void RecordCursor::select_piece(std::uint32_t record) {
  const std::uint32_t* end = std::ranges::upper_bound(certificate_.record_offsets, record);
  piece_ = &certificate_.record_pieces[end - certificate_.record_offsets.begin() - 1];
  piece_offset_ = end[-1];
  piece_size_ = end[0] - end[-1];
}

CertificateReader::CertificateReader(const Context& context, const OutputPieces& pieces)
    : context_(context),
      pieces_(pieces),
      reader_(context.shard.store, list_ranges(pieces), context.task.get_batch_bytes()) {
  check_rules(context.task.quotient.rules, context.shard.shape.symbol_count);
}

LocalCertificate CertificateReader::read_lineage() {
  const StateCount state_count = context_.layout.get_shape().state_count;
  LocalCertificate certificate;
  certificate.origins.reserve(context_.layout.get_local_count() + std::size_t{1});
  for (const PieceLocation& piece : pieces_.lineage) {
    StateId state = to_id(piece.first_state);
    for (const Lineage lineage :
         decode_column_piece(piece, reader_.read_next().bytes, sizeof(Lineage)).reinterpret_as<Lineage>()) {
      certificate.origins.push_back(convert_lineage(state++, lineage, state_count));
      if (lineage.parent == kNoState) ++context_.progress.totals.root_count;
    }
  }
  certificate.origins.push_back({kNoState, kRootBirth, 0});
  return certificate;
}

void CertificateReader::read_records(LocalCertificate& certificate, std::size_t max_memory_bytes) {
  ScratchWriter scratch_writer(context_.shard.memory.scratch_space, "records");
  const RuleIndex rules(context_.task.quotient.rules);
  LocalCertificate::Origin* origin = certificate.origins.data();
  for (const PieceLocation& piece : pieces_.records) {
    const RecordPiece stored = decode_record_piece(reader_.read_next().bytes, piece.row_count);
    const std::uint32_t offset = certificate.get_record_count();
    if (offset + stored.records.size() > UINT32_MAX)
      throw_narrowing_error(offset + stored.records.size(), UINT32_MAX);
    auto& [records, spilled] = certificate.record_pieces.emplace_back();
    records.reserve(stored.records.size());
    for (RowOffset row = 0; row < piece.row_count; ++row) {
      origin++->first_record = narrow_cast(offset + records.size());
      append_records(to_id(piece.first_state + row), stored.get_records(row), rules, records);
    }
    certificate.record_offsets.push_back(narrow_cast(offset + records.size()));
    const ByteSpan bytes = std::as_bytes(std::span(records));
    if (bytes.size() > max_memory_bytes) spilled = scratch_writer.append_record(bytes);
    if (spilled) {
      records = {};
    } else {
      max_memory_bytes -= std::min(max_memory_bytes, bytes.size());
    }
  }
  certificate.origins.back().first_record = certificate.get_record_count();
}

void check_root_count(const Totals& totals) {
  if (totals.root_count != 1) fail_check("the lineage has {} roots, expected 1", totals.root_count);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
