#include "dfamin/minimize.h"

#include <variant>

#include "base/machine.h"
#include "base/memory_store.h"
#include "base/ordered_pipeline.h"
#include "base/record_codec.h"
#include "engine/local_engine.h"
#include "library/boundary.h"
#include "rows/input_segments.h"
#include "rows/row_digest.h"
#include "rows/row_set.h"

namespace dfamin {
inline namespace abi1 {
namespace {

static_assert(kUnreachableState == kNoState);

/// Starting a thread takes as long as copying a table of about this size.
constexpr std::size_t kMinTransitionsPerThread = 1 << 18;

void throw_if_stopped(const MinimizeSettings& settings) {
  if (settings.stop_token.stop_requested()) throw AbortedError("a stop was requested");
}

/// Stores each chunk as a part of its own, so that the table is never copied whole.
StoredInput store_table(SegmentStore& store, const Table& table, const MinimizeSettings& settings) {
  const Part whole = make_table_part(table);
  StoredInput input{{whole.shape}};
  OrderedPipeline<std::monostate, StoredInput> pipeline(settings.thread_count, [&](const StoredInput& chunk) {
    std::ranges::copy(chunk.automaton.rows, std::back_inserter(input.automaton.rows));
    input.checksum += chunk.checksum;
  });
  for (std::uint64_t state = 0; state < whole.shape.state_count; state += 1U << get_chunk_bits(whole.shape)) {
    throw_if_stopped(settings);
    pipeline.submit_task([&, state](std::monostate& /*scratch*/) {
      Part part = whole;
      part.rows = std::make_shared<DenseRows>(copy_chunk(whole, table, state));
      part.range = {state, part.rows->get_row_count()};
      return store_parts(store, {&part, 1}, {});
    });
  }
  pipeline.drain_results();
  return input;
}

/// Returns the output of `checkpoint`, after comparing it with the digest of the verifier.
Table load_table(SegmentStore& store, const Checkpoint& checkpoint, const MinimizeSettings& settings) {
  const StoredAutomaton& output = checkpoint.quotient.output;
  Table table = allocate_table(output.shape);
  std::uint64_t digest = digest_shape(output.shape);
  using Scratch = std::optional<RowSetCodec>;
  OrderedPipeline<Scratch, std::uint64_t> pipeline(settings.thread_count,
                                                   [&](std::uint64_t share) { digest += share; });
  visit_pieces(store, output.rows, [&](const Piece& piece) {
    throw_if_stopped(settings);
    pipeline.submit_task([&, piece](Scratch& codec) {
      const RowSet& set = (codec ? *codec : codec.emplace(output.shape)).unpack_piece(piece);
      scatter_rows(set, table.labels, table.targets);
      return digest_table(output.shape, set.states, set.copy_table());
    });
  });
  pipeline.drain_results();
  require_digest("result", digest, checkpoint.digest);
  return table;
}

/// Returns the state map of `checkpoint`, after comparing it with the digest of the verifier.
std::vector<StateId> load_state_map(SegmentStore& store, const Checkpoint& checkpoint) {
  std::vector<StateId> state_map;
  state_map.reserve(checkpoint.input.shape.state_count);
  std::uint64_t digest = 0;
  visit_pieces(store, checkpoint.quotient.state_map, [&](const Piece& piece) {
    const StateId first_state = state_map.size();
    const auto entries = decode_records(piece.encoded.bytes).reinterpret_as<StateId>();
    state_map.insert(state_map.end(), entries.begin(), entries.end());
    digest += digest_state_map(first_state, std::span(state_map).subspan(first_state));
  });
  require_digest("state map", digest, checkpoint.state_map_digest);
  return state_map;
}

MinimizeResult run_minimization(const Table& input, MinimizeSettings settings) {
  if (settings.thread_count == 0) settings.thread_count = get_available_core_count();
  settings.thread_count =
      std::min<std::size_t>(settings.thread_count, 1 + input.targets.size() / kMinTransitionsPerThread);
  MemoryStore store;
  const StoredInput stored = store_table(store, input, settings);
  const auto report_progress = [&](const Progress& progress) {
    if (settings.report_progress)
      settings.report_progress({get_phase_name(progress.phase), progress.round, progress.block_count});
  };
  const Checkpoint checkpoint =
      minimize_in_process(store, stored.automaton, stored.checksum, settings.thread_count, {},
                          {.report_progress = report_progress, .stop_token = settings.stop_token})
          .checkpoint;
  MinimizeResult result{load_table(store, checkpoint, settings), checkpoint.digest};
  if (settings.needs_state_map) result.state_map = load_state_map(store, checkpoint);
  return result;
}

}  // namespace

MinimizeResult minimize_table(const Table& input, const MinimizeSettings& settings) {
  return convert_errors([&] { return run_minimization(input, settings); });
}

}  // namespace abi1
}  // namespace dfamin
