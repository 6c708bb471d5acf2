#include "verify/checks/traces.h"

#include "verify/kernels/expected_traces.h"
#include "verify/kernels/row_sweep.h"

namespace dfamin::verify {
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
      for (StateId row = 0; row < range.state_count; ++row)
        range_traces[row][pass] = words[pass * range.state_count + row];
    }
  }
}

void add_trace_terms(const Context& context, const OutputArray<Trace>& traces, SubblockTerms& terms) {
  const std::uint32_t pass_count = context.task.quotient.traces.pass_count;
  Buffer<std::uint64_t> hashes;
  for (const Chunk& range : context.layout.get_ranges()) {
    if (range.state_count == 0) continue;
    const std::span<const Trace> range_traces = traces.select_range(range);
    hashes.assign(range.state_count, 0);
    for (std::uint32_t pass = 0; pass < pass_count; ++pass) {
      for (StateId row = 0; row < range.state_count; ++row)
        hashes[row] = extend_trace_hash(hashes[row], range_traces[row][pass]);
    }
    terms.add_terms(range,
                    [&](const Subblock& subblock,
                        std::uint64_t& distinguishing) -> std::optional<SubblockTerms::CommonTerm> {
                      if (subblock.round != 0) return {{hashes[subblock.row], 0}};
                      distinguishing = hashes[subblock.row];
                      return std::nullopt;
                    });
  }
}

void check_trace(StateId state, const Trace& trace, const Trace& expected) {
  if (std::bit_cast<Uint128>(trace) == std::bit_cast<Uint128>(expected)) return;
  const std::size_t pass = std::ranges::mismatch(trace, expected).in1 - trace.begin();
  fail_check("output state {} has the trace word {:#x} in pass {}, expected {:#x}", state, trace[pass], pass,
             expected[pass]);
}

}  // namespace

void check_traces(const Context& context, SubblockTerms& terms) {
  const TraceCertificate& certificate = context.task.quotient.traces;
  if (certificate.pass_count == 0) return;
  if (certificate.pass_count > kMaxHashPassCount)
    fail_check("the traces have pass_count {}, expected at most {}", certificate.pass_count,
               kMaxHashPassCount);
  const OutputArray<Trace> traces(context);
  read_traces(context, traces);
  add_trace_terms(context, traces, terms);
  const CheckedLookup<Trace, OutputLayout, copy_trace> lookup(
      context.shard, context.layout, context.layout.get_ranges(), traces.get_memory());

  Progress& progress = context.progress;
  DigitSummer summer(certificate.seed, context.shard.shape.symbol_count);
  Buffer<Trace> target_traces;
  const auto check_batch = [&](const RowBatch& batch) {
    const auto gather = lookup.query_states(batch.patch_targets);
    for (const RowPiece& piece : batch.pieces) {
      piece.gather_patches(gather, target_traces);
      const std::span<const DigitSums> sums = summer.sum_digits(piece.rows, target_traces);
      const std::span<const Trace> own_traces = piece.select_rows<Trace>(0);
      const Buffer<Trace> expected =
          compute_expected_traces(certificate, piece.rows.labels, own_traces, sums);
      for (StateId row = 0; row < own_traces.size(); ++row)
        check_trace(piece.first_state + row, own_traces[row], expected[row]);
      progress.totals.trace_count += own_traces.size();
    }
  };
  const auto finish_range = [&](StateId end_state) {
    if (progress.is_save_due()) progress.save_position(kTraceSweep, end_state);
  };
  const auto add_traces = [&](const Chunk& range, PieceTask& task) {
    task.add_column(traces.select_range(range));
    return true;
  };
  sweep_rows(context, {kTraceSweep, make_output_tasks(context, add_traces), check_batch, finish_range});

  // The coverage total: a faulty saved position could skip rows.
  if (const std::uint64_t count = progress.reduce_totals().trace_count;
      count != context.layout.get_shape().state_count)
    fail_check("{} traces were checked, expected {}", count, context.layout.get_shape().state_count);
  terms.check_common_terms("its trace");
}

}  // namespace dfamin::verify
