#include "client/download.h"

#include <fmt/core.h>

#include "interchange/automaton_writer.h"

namespace dfamin {
namespace {

constexpr unsigned kDownloadConnectionCount = 4;
/// The uncompressed size of the states that one task fetches.
constexpr std::size_t kWindowBytes = 32 << 20;

/// Returns the pieces that overlap `window`.
std::vector<Piece> fetch_window(ApiClient& client, const JobResult& result, ResultDataset dataset,
                                StateRange window) {
  std::vector<Piece> pieces;
  for (StateId state = window.first_state; state < window.get_end_state();) {
    for (Piece& piece :
         client.read_result(result.name, result.job_id, dataset, state, window.get_end_state())) {
      if (piece.first_state > state || piece.first_state + piece.row_count <= state) {
        throw CorruptDataError(fmt::format("the downloaded pieces lack state {}", state));
      }
      state = piece.first_state + piece.row_count;
      pieces.push_back(std::move(piece));
    }
  }
  return pieces;
}

/// Passes each piece that overlaps `range` to `consume` once, in order.
void fetch_pieces(ApiClient& client, const JobResult& result, ResultDataset dataset, StateRange range,
                  const std::function<void(const Piece&)>& consume) {
  StateId next_state = range.first_state;
  RequestPipeline<std::vector<Piece>> requests(client, kDownloadConnectionCount,
                                               [&](const std::vector<Piece>& pieces) {
                                                 for (const Piece& piece : pieces) {
                                                   if (piece.first_state + piece.row_count <= next_state)
                                                     continue;  // It was in the previous window too.
                                                   next_state = piece.first_state + piece.row_count;
                                                   consume(piece);
                                                 }
                                               });
  const std::size_t words_per_state = dataset == ResultDataset::kRows ? result.shape.symbol_count + 1 : 1;
  const StateId window_size = kWindowBytes / (words_per_state * sizeof(StateId));
  for (StateId state = range.first_state; state < range.get_end_state();) {
    const StateRange window{state, std::min(window_size, range.get_end_state() - state)};
    requests.submit_task(
        [&, window](std::monostate&) { return fetch_window(client, result, dataset, window); });
    state = window.get_end_state();
  }
  requests.drain_results();
}

}  // namespace

JobResult find_job_result(ApiClient& client, const std::string& name) {
  const nlohmann::json status = client.get_status(name);
  if (status.at("state") != "complete") {
    throw JobRefusedError(fmt::format("job {} has no result: its state is {}, expected complete", name,
                                      status.at("state").get<std::string>()));
  }
  return {.name = name,
          .job_id = status.at("job_id"),
          .shape = {status.at("minimal_state_count"), status.at("symbol_count"),
                    status.at("minimal_start_state")},
          .input_state_count = status.at("state_count"),
          .digest = std::stoull(status.at("digest").get<std::string>(), nullptr, 16)};
}

void download_result(ApiClient& client, const JobResult& result, const DownloadOptions& options,
                     const TransferObserver& observe) {
  const StateRange range = select_part_range(options.part_selector, result.shape.state_count);
  AutomatonWriter part_writer(options.output_path, result.shape, range, options.thread_count, options.text);
  std::optional<StateMapWriter> map_writer;
  if (!options.state_map_path.empty()) {
    const StateRange input_range = select_part_range(options.part_selector, result.input_state_count);
    map_writer.emplace(options.state_map_path, input_range);
    fetch_pieces(client, result, ResultDataset::kStateMap, input_range,
                 [&](const Piece& piece) { map_writer->add_piece(piece); });
  }
  fetch_pieces(client, result, ResultDataset::kRows, range, [&](const Piece& piece) {
    part_writer.add_piece(piece);
    observe(piece.row_count);
  });
  const bool is_whole = range.row_count == result.shape.state_count;
  part_writer.commit_file(is_whole ? std::optional(result.digest) : std::nullopt);
  if (map_writer) map_writer->commit_file();
}

}  // namespace dfamin
