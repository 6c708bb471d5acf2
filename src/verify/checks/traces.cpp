#include "verify/checks/traces.h"

#include "verify/kernels/expected_traces.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

Trace copy_trace(Trace& trace, std::uint32_t /*argument*/) { return trace; }

void read_traces(const Context& context, const OutputArray<Trace>& traces) {
  const TraceCertificate& certificate = context.task.quotient.traces;
  // At first, the memory of a range holds one pass after the other, which touches each cache line once.
  const auto select_words = [&](const Chunk& range) {
    return std::as_writable_bytes(traces.select_range(range));
  };
  for (std::uint32_t pass = 0; pass < certificate.pass_count; ++pass) {
    context.reader.visit_records<TraceWord>(
        certificate.passes[pass], [&](const Chunk& range, std::span<const TraceWord> words) {
          std::memcpy(&select_words(range)[pass * words.size_bytes()], words.data(), words.size_bytes());
        });
  }
  for (const Chunk& range : context.layout.get_ranges()) {
    const auto words = Bytes(select_words(range)).reinterpret_as<TraceWord>();
    const std::span<Trace> range_traces = traces.select_range(range);
    std::ranges::fill(range_traces, Trace{});
    for (std::size_t pass = 0; pass < certificate.pass_count; ++pass) {
      for (RowOffset row = 0; row < range.state_count; ++row)
        range_traces[row][pass] = words[pass * range.state_count + row];
    }
  }
}

void add_trace_terms(const Context& context, const OutputArray<Trace>& traces, SubblockTerms& terms) {
  const std::uint32_t pass_count = context.task.quotient.traces.pass_count;
  Buffer<std::uint64_t> hashes;
  const auto add_part = [&](const SplitPart& part, std::span<const Trace> part_traces) {
    hashes.assign(part.state_count, 0);
    for (std::uint32_t pass = 0; pass < pass_count; ++pass) {
      for (RowOffset row = 0; row < part.state_count; ++row)
        hashes[row] = extend_trace_hash(hashes[row], part_traces[row][pass]);
    }
    terms.add_terms(kTraceCheck, part,
                    [&](const Subblock& subblock,
                        std::uint64_t& distinguishing) -> std::optional<SubblockTerms::CommonTerm> {
                      if (subblock.round != 0) return {{hashes[subblock.row], 0}};
                      distinguishing = hashes[subblock.row];
                      return std::nullopt;
                    });
  };
  terms.get_splits().for_each_part<Trace>([&](const Chunk& range) { return traces.select_range(range); },
                                          add_part);
}

void check_trace(StateId state, const Trace& trace, const Trace& expected) {
  if (std::bit_cast<Uint128>(trace) == std::bit_cast<Uint128>(expected)) return;
  const std::size_t pass = std::ranges::mismatch(trace, expected).in1 - trace.begin();
  fail_check("output state {} has the trace word {:#x} in pass {}, expected {:#x}", state, trace[pass], pass,
             expected[pass]);
}

class TraceCheck final : public OutputCheck {
 public:
  TraceCheck(const Context& context, std::uint32_t number, SubblockTerms& terms)
      : OutputCheck(number),
        context_(context),
        traces_(context),
        lookup_(context.shard, context.layout, context.layout.get_ranges(), traces_.get_memory()),
        summer_(context.task.quotient.traces.seed, context.shard.shape.symbol_count) {
    read_traces(context, traces_);
    add_trace_terms(context, traces_, terms);
  }

  bool add_columns(const Chunk& range, PieceTask& task) const override {
    task.add_column(traces_.select_range(range));
    return true;
  }

  void check_batch(const RowBatch& batch) override {
    const auto gather = lookup_.query_states(batch.targets);
    for (const RowPiece& piece : batch.pieces) {
      piece.gather_patches(gather, target_traces_);
      const std::span<const DigitSums> sums = summer_.sum_digits(piece.rows, target_traces_);
      const std::span<const Trace> own_traces = piece.select_rows<Trace>(get_number());
      const Buffer<Trace> expected =
          compute_expected_traces(context_.task.quotient.traces, piece.rows.labels, own_traces, sums);
      for (RowOffset row = 0; row < own_traces.size(); ++row)
        check_trace(piece.first_state + row, own_traces[row], expected[row]);
      context_.progress.totals.rows.trace_count += own_traces.size();
    }
  }

  /// The coverage total: a faulty saved position could skip rows.
  void check_totals(const Totals& totals) const override {
    const StateCount state_count = context_.layout.get_shape().state_count;
    if (totals.rows.trace_count != state_count)
      fail_check("{} traces were checked, expected {}", totals.rows.trace_count, state_count);
  }

 private:
  const Context& context_;
  OutputArray<Trace> traces_;
  CheckedLookup<Trace, OutputLayout, copy_trace> lookup_;
  DigitSummer summer_;
  Buffer<Trace> target_traces_;
};

}  // namespace

void add_trace_check(const Context& context, SubblockTerms& terms, OutputSweeps& sweeps) {
  const std::uint32_t pass_count = context.task.quotient.traces.pass_count;
  if (pass_count > kMaxHashPassCount)
    fail_check("the traces have pass_count {}, expected at most {}", pass_count, kMaxHashPassCount);
  if (pass_count != 0) sweeps.add_check<TraceCheck>(kTraceCheck, terms);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
