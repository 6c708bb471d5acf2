#include "refine/certificate/certificate_recorder.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// The highest kind, and the only one with lanes.
constexpr auto kFirstValueColumn = static_cast<std::size_t>(RecordKind::kValue);

}  // namespace

void CertificateRecorder::start_round(JumpRule rule, std::vector<PathLane> lanes) {
  staged_values_.resize(std::max<std::size_t>(lanes.size(), 1));
  columns_.resize(kFirstValueColumn + staged_values_.size());
  rule_ = RoundRule{context_.checkpoint.progress.round, rule, std::move(lanes)};
}

void CertificateRecorder::encode_staged_values(std::uint16_t lane) {
  append_run(staged_runs_.emplace_back(), {.lane = lane}, staged_values_[lane]);
  staged_runs_.back().shrink_to_fit();
  staged_values_[lane].clear();
}

void CertificateRecorder::encode_column(RecordColumn column, PendingColumn pending) {
  sort_keys(pending.keys);
  Buffer<KeyedValue> run;
  for (const auto* key = pending.keys.begin(); key != pending.keys.end(); run.clear()) {
    const StateId first_block = key->get_high();
    for (; key != pending.keys.end() && fits_32_bits(key->get_high() - first_block); ++key) {
      const std::uint32_t offset = narrow_cast(key->get_high() - first_block);
      if (!run.empty() && run.back().key == offset) continue;
      if (run.size() == kMaxRunLength) break;
      run.push_back({offset, pending.values[key->get_low()]});
    }
    records_.add_run(column, first_block, run);
  }
}

void CertificateRecorder::encode_columns() {
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const std::size_t kind = std::min(index, kFirstValueColumn);
    encode_column({rule_->round, static_cast<RecordKind>(kind), narrow_cast<std::uint16_t>(index - kind)},
                  std::exchange(columns_[index], {}));
  }
  pending_count_ = 0;
}

void CertificateRecorder::finish_round(GetBlock get_block, BlockRecords::RunVisitor log_run) {
  if (!rule_) return;
  const auto add_values = [&](std::uint16_t lane, const Buffer<KeyedValue>& values) {
    for (const auto [index, value] : values)
      add_record(RecordKind::kValue, get_block(LocalIndex(index)), value, lane);
  };
  for (Bytes& encoded : std::exchange(staged_runs_, {})) {
    ByteReader reader(encoded);
    const RecordRun run = read_run(reader);
    add_values(run.column.lane, run.decode_values());
    encoded = {};
  }
  for (std::size_t lane = 0; lane < staged_values_.size(); ++lane)
    add_values(narrow_cast<std::uint16_t>(lane), std::exchange(staged_values_[lane], {}));
  encode_columns();
  context_.checkpoint.quotient.rules.push_back(std::move(*rule_));
  rule_.reset();
  records_.export_new_runs(log_run);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
