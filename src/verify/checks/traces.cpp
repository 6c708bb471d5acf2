#include "verify/checks/traces.h"

#include <numeric>

#include "verify/kernels/expected_traces.h"
#include "verify/kernels/row_sweep.h"

namespace dfamin::verify {
namespace {

/// Collective.
void read_traces(const Context& context, const OutputArray<Trace>& traces) {
  const TraceCertificate& certificate = context.task.quotient.traces;
  std::vector<Buffer<TraceWord>> passes;
  for (std::uint32_t pass = 0; pass < certificate.pass_count; ++pass)
    passes.push_back(context.reader.read_records<TraceWord>(certificate.passes[pass]));
  for (const Chunk& range : context.layout.get_ranges()) {
    std::size_t index = range.first_index;
    for (Trace& trace : traces.select_range(range)) {
      trace = {};
      std::ranges::transform(passes, trace.begin(),
                             [&](const Buffer<TraceWord>& words) { return words[index]; });
      ++index;
    }
  }
  traces.synchronize_ranks();
}

void check_trace(StateId state, const Trace& trace, const Trace& expected) {
  if (std::bit_cast<Uint128>(trace) == std::bit_cast<Uint128>(expected)) return;
  const std::size_t pass = std::ranges::mismatch(trace, expected).in1 - trace.begin();
  fail_check("output state {} has the trace word {:#x} in pass {}, expected {:#x}", state, trace[pass], pass,
             expected[pass]);
}

}  // namespace

Buffer<std::uint64_t> check_traces(const Context& context) {
  const TraceCertificate& certificate = context.task.quotient.traces;
  if (certificate.pass_count == 0) return {};
  if (certificate.pass_count > kMaxHashPassCount)
    fail_check("the traces have pass_count {}, expected at most {}", certificate.pass_count,
               kMaxHashPassCount);
  const OutputArray<Trace> traces(context);
  read_traces(context, traces);

  Progress& progress = context.progress;
  DigitSummer summer(certificate.seed, context.shard.shape.symbol_count);
  Buffer<Trace> target_traces;
  const auto check_batch = [&](const RowBatch& batch) {
    traces.read_values(batch.patch_targets, target_traces);
    for (const RowPiece& piece : batch.pieces) {
      const std::span<const DigitSums> sums =
          summer.sum_digits(piece.rows, piece.select_patches(target_traces));
      const std::span<const Trace> own_traces = traces.select_range(piece.range);
      const Buffer<Trace> expected =
          compute_expected_traces(certificate, piece.rows.labels, own_traces, sums);
      for (StateId row = 0; row < own_traces.size(); ++row)
        check_trace(piece.range.first_state + row, own_traces[row], expected[row]);
      progress.totals.trace_count += own_traces.size();
    }
  };
  const auto finish_range = [&](StateId end_state) {
    if (progress.is_save_due()) progress.save_position(kTraceSweep, end_state);
  };
  sweep_rows(context,
             {kTraceSweep, context.output_pieces, context.layout.get_shape(), check_batch, finish_range});

  // The coverage total: a faulty saved position could skip rows.
  if (const std::uint64_t count = progress.reduce_totals().trace_count;
      count != context.layout.get_shape().state_count)
    fail_check("{} traces were checked, expected {}", count, context.layout.get_shape().state_count);

  Buffer<std::uint64_t> hashes;
  hashes.reserve(context.layout.get_local_count());
  for (const Chunk& range : context.layout.get_ranges()) {
    for (const Trace& trace : traces.select_range(range))
      hashes.push_back(std::accumulate(trace.begin(), trace.begin() + certificate.pass_count,
                                       std::uint64_t{0}, extend_trace_hash));
  }
  return hashes;
}

}  // namespace dfamin::verify
