#include "grouping/row_writer.h"

#include "base/record_codec.h"
#include "engine/input_statistics.h"
#include "rows/dispatch.h"

namespace dfamin::grouping {
namespace {

using WideRows = BasicDenseRows<StateNumber>;

/// Returns those of the ascending `repetitions` that are in `rows`.
std::span<const Repetition> select_repetitions(std::span<const Repetition> repetitions, StateRange rows) {
  return {std::ranges::lower_bound(repetitions, rows.first_state, {}, &Repetition::row),
          std::ranges::lower_bound(repetitions, rows.get_end_state(), {}, &Repetition::row)};
}

}  // namespace

void RowWriter::add_rows(StateRange rows, const RowTable& table, std::span<const StateNumber> states) {
  const StateNumber first_state = numbering_.get_first_state() + rows.first_state;
  const auto produce_rows = [&](StateNumber state, WideRows& output) {
    const std::size_t row = state - first_state;
    std::copy_n(&labels_.labels[rows.first_state + row], output.get_row_count(), output.labels.begin());
    std::ranges::transform(table.get_cells().subspan(row * output.symbol_count, output.targets.size()),
                           output.targets.begin(), [states](std::uint32_t cell) { return states[cell]; });
  };
  const bool has_repetitions =
      !table.get_repetition_counts().empty() || !select_repetitions(labels_.repetitions, rows).empty();
  add_part({.range = {first_state, rows.row_count}, .produce_rows = produce_rows}, [&](const Piece& piece) {
    if (has_repetitions) add_repetitions(piece, rows, table.get_repetition_counts());
  });
}

void RowWriter::add_dead_state() {
  const auto produce_row = [](StateNumber state, WideRows& output) {
    output.labels[0] = 0;
    std::ranges::fill(output.targets, state);
  };
  add_part({.range = {numbering_.get_id_count(), 1}, .produce_rows = produce_row},
           [](const Piece& /*piece*/) {});
}

void RowWriter::add_part(Part part, const std::function<void(const Piece&)>& visit) {
  part.shape = statistics_.shape;
  ReadOptions options;
  options.sort_memory_bytes = std::min<std::uint64_t>(
      options.sort_memory_bytes, std::max(context_.batch_bytes, context_.memory.budget_bytes / 4));
  get_row_operations(part.shape).read_input_segments(part, options, [&](InputSegment segment) {
    const SegmentSummary& summary = segment.summary;
    checksum_ += summary.checksum;
    add_input_segment(segment, statistics_);
    std::ranges::for_each(parse_segment({.bytes = segment.content}), visit);
    segments_.push_back({{},
                         summary.range.first_state,
                         summary.range.get_end_state(),
                         summary.piece_count,
                         summary.permuted_piece_count});
    writes_.push_back(context_.store.put_segment(std::move(segment.content), Retention::kScratch));
  });
}

void RowWriter::add_repetitions(const Piece& piece, StateRange rows, std::span<const std::uint32_t> counts) {
  const Shape& shape = statistics_.shape;
  Buffer<Repetition> repetitions;
  for (std::uint32_t index = 0;
       const StateNumber state : get_row_operations(shape).list_piece_states(shape, piece)) {
    const std::uint64_t row = state - numbering_.get_first_state();
    for (std::uint32_t symbol = 0; symbol < shape.symbol_count && !counts.empty(); ++symbol) {
      if (const std::uint32_t count = counts[(row - rows.first_state) * shape.symbol_count + symbol];
          count > 0)
        repetitions.push_back({index, symbol, 0, count});
    }
    for (const Repetition& match : select_repetitions(labels_.repetitions, {row, 1}))
      repetitions.push_back({index, match.symbol, match.rule_id, match.count});
    ++index;
  }
  if (!repetitions.empty())
    repetition_writer_.add_piece(piece.first_state, piece.row_count,
                                 encode_records(repetitions, RecordCoding::kStable));
}

StoredRows RowWriter::finish_rows() {
  for (std::size_t index = 0; index < writes_.size(); ++index)
    segments_[index].segment = writes_[index].get();
  StoredRows stored{gather_segments(context_, segments_),
                    gather_segments(context_, repetition_writer_.take_segments()),
                    all_reduce_value(context_.communicator, checksum_),
                    {statistics_.shape}};
  for (const Bytes& message :
       context_.communicator.gather_bytes(Bytes(std::as_bytes(std::span(&statistics_, 1))))) {
    InputStatistics statistics;
    std::memcpy(&statistics, message.data(), sizeof statistics);
    stored.statistics += statistics;
  }
  return stored;
}

}  // namespace dfamin::grouping
