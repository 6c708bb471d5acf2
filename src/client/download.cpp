#include "client/download.h"

#include <fmt/core.h>

#include "api/job_tables.h"
#include "automaton/digest.h"
#include "automaton/output_windows.h"
#include "automaton/piece_form.h"
#include "automaton/state_map_writer.h"
#include "base/program_version.h"
#include "interchange/automaton_writer.h"
#include "rows/dispatch.h"
#include "shardfile/stored_mapping.h"

namespace dfamin {
namespace {

constexpr unsigned kDownloadConnectionCount = 4;
/// The uncompressed size of the states that one task fetches.
constexpr std::size_t kWindowBytes = 32 << 20;

/// Returns the pieces that overlap `window`.
std::vector<ResultPiece> fetch_window(ApiClient& client, const JobResult& result, ResultDataset dataset,
                                      StateRange window) {
  std::vector<ResultPiece> pieces;
  for (StateNumber state = window.first_state; state < window.get_end_state();) {
    for (ResultPiece& piece :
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
                  const std::function<void(const ResultPiece&)>& consume) {
  StateNumber next_state = range.first_state;
  RequestPipeline<std::vector<ResultPiece>> requests(
      client, kDownloadConnectionCount, [&](const std::vector<ResultPiece>& pieces) {
        for (const ResultPiece& piece : pieces) {
          if (piece.first_state + piece.row_count <= next_state)
            continue;  // It was in the previous window too.
          next_state = piece.first_state + piece.row_count;
          consume(piece);
        }
      });
  const IdWidth width = get_id_width(result.input_state_count);
  const StateNumber window_size =
      kWindowBytes / (dataset == ResultDataset::kRows ? get_table_row_size(result.shape.symbol_count, width)
                                                      : get_id_bytes(width));
  for (StateNumber state = range.first_state; state < range.get_end_state();) {
    const StateRange window{state, std::min(window_size, range.get_end_state() - state)};
    requests.submit_task(
        [&, window](std::monostate&) { return fetch_window(client, result, dataset, window); });
    state = window.get_end_state();
  }
  requests.drain_results();
}

/// Returns nothing if the pieces of `range` are not permuted.
std::optional<OutputWindows> fetch_output_windows(ApiClient& client, const JobResult& result,
                                                  StateRange range) {
  if (range.row_count == 0) return std::nullopt;
  const SharedBytes encoded =
      fetch_window(client, result, ResultDataset::kRows, {range.first_state, 1})[0].encoded;
  if (!is_permuted_piece(encoded.bytes)) return std::nullopt;
  return OutputWindows(result.shape, read_window_count(encoded.bytes));
}

bool has_status_field(const JobResult& result, const char* name) {
  return result.status.contains(name) && !result.status.at(name).is_null();
}

/// Returns a count of the job's shard files, or 0 if it has none.
std::uint64_t get_shard_field(const JobResult& result, const char* name) {
  return has_status_field(result, name) ? result.status.at(name).get<std::uint64_t>() : 0;
}

/// Compares the pieces of the IDs or of the label table with the verifier's digests.
class TableCheck {
 public:
  /// `count_field` and `digest_field` are those of the status. A result of release 0.5.0 has no digests.
  TableCheck(const JobResult& result, const char* count_field, const char* digest_field)
      : name_(fmt::format("{} of job {}", digest_field, result.name)),
        item_count_(get_shard_field(result, count_field)) {
    if (has_status_field(result, digest_field))
      expected_digest_ = parse_digest(result.status.at(digest_field).get<std::string>());
    if (item_count_ == 0) require_digest(name_, 0, expected_digest_);
  }

  /// `digest` is that of the decoded `piece`. The pieces ascend. If they are all, their sum is checked too.
  void check_piece(const ResultPiece& piece, std::uint64_t digest) {
    const StateNumber end_position = piece.first_state + piece.row_count;
    if (end_position > item_count_)
      throw CorruptDataError(
          fmt::format("{}: a piece ends at {}, expected at most {}", name_, end_position, item_count_));
    if (!expected_digest_) return;
    require_digest(fmt::format("{}, piece at {}", name_, piece.first_state), digest, piece.digest);
    digest_ += digest;
    if ((checked_count_ += piece.row_count) == item_count_) require_digest(name_, digest_, expected_digest_);
  }

 private:
  std::string name_;
  std::uint64_t item_count_;
  std::optional<std::uint64_t> expected_digest_;
  std::uint64_t checked_count_ = 0;
  std::uint64_t digest_ = 0;
};

/// A StateIdReader, for the states below `end_state`.
class StateIdFetcher {
 public:
  StateIdFetcher(ApiClient& client, const JobResult& result, StateNumber end_state)
      : client_(client),
        result_(result),
        end_state_(std::min(end_state, get_shard_field(result, "id_count"))) {}

  Buffer<UserId> operator()(StateRange range) {
    Buffer<UserId> ids;
    for (StateNumber state = range.first_state; state < std::min(range.get_end_state(), end_state_);
         ++state) {
      if (state - first_state_ >= ids_.size()) decode_next_piece(state);
      ids.push_back(ids_[state - first_state_]);
    }
    return ids;
  }

 private:
  void decode_next_piece(StateNumber state) {
    if (pieces_.empty()) {
      pieces_ = fetch_window(client_, result_, ResultDataset::kStateIds,
                             {state, std::min(kWindowBytes / sizeof(UserId), end_state_ - state)});
      std::ranges::reverse(pieces_);
    }
    first_state_ = pieces_.back().first_state;
    ids_ = decode_id_piece(pieces_.back());
    check_.check_piece(pieces_.back(), digest_ids(first_state_, ids_));
    pieces_.pop_back();
    if (state - first_state_ >= ids_.size())
      throw CorruptDataError(fmt::format("the downloaded IDs lack state {}", state));
  }

  ApiClient& client_;
  const JobResult& result_;
  StateNumber end_state_;
  TableCheck check_{result_, "id_count", "state_id_digest"};
  std::vector<ResultPiece> pieces_;  ///< The next one is the last.
  StateNumber first_state_ = 0;
  Buffer<UserId> ids_;
};

DerivedFiles write_rule_tables(ApiClient& client, const JobResult& result, const DownloadOptions& options) {
  DerivedFiles files;
  if (options.label_table_path.empty() && options.byte_classes_path.empty()) return files;
  const auto [label_table, byte_classes] = fetch_rule_tables(client, result);
  const auto reject_option = [&](std::string_view option) {
    return InvalidInputError(
        fmt::format("job {0} was not given {1}; download it without {1}", result.name, option));
  };
  if (!options.label_table_path.empty()) {
    if (!label_table) throw reject_option("--label-table");
    files.label_table = write_label_table(options.label_table_path, *label_table);
  }
  if (!options.byte_classes_path.empty()) {
    if (!byte_classes) throw reject_option("--byte-classes");
    files.byte_classes = write_byte_classes(options.byte_classes_path, *byte_classes);
  }
  return files;
}

}  // namespace

RuleTables fetch_rule_tables(ApiClient& client, const JobResult& result) {
  RuleTables tables = decode_job_tables(client.get_symbols(result.name, result.job_id)).rules;
  if (get_shard_field(result, "shard_count") == 0) return tables;
  LabelTable& table = tables.label_table.emplace();
  TableCheck check(result, "label_count", "label_table_digest");
  fetch_pieces(client, result, ResultDataset::kLabelTable, {0, get_shard_field(result, "label_count")},
               [&](const ResultPiece& piece) {
                 check.check_piece(piece, decode_label_piece(piece, piece.first_state + 1, table));
               });
  return tables;
}

JobResult find_job_result(ApiClient& client, const std::string& name, const ExpectedInput& expected) {
  const nlohmann::json status = client.get_status(name);
  require_expected_input(status, expected);
  if (status.at("state") != "complete") {
    throw JobRefusedError(fmt::format("job {} has no result: its state is {}, expected complete", name,
                                      status.at("state").get<std::string>()));
  }
  return {.name = name,
          .job_id = status.at("job_id"),
          .shape = {status.at("minimal_state_count"), status.at("symbol_count"),
                    status.at("minimal_start_state")},
          .input_state_count = status.at("state_count"),
          .digest = parse_digest(status.at("digest").get<std::string>()),
          .digest_formula = status.at("digest_formula"),
          .status = status};
}

void download_result(ApiClient& client, const JobResult& result, const DownloadOptions& options,
                     const TransferObserver& observe) {
  const StateRange range = select_part_range(options.part_selector, result.shape.state_count);
  DerivedFiles derived_files = write_rule_tables(client, result, options);
  AutomatonWriter part_writer(options.output_path, result.shape, range, options.thread_count, options.text,
                              nullptr, result.digest_formula);
  std::optional<StateMapWriter> map_writer;
  if (!options.state_map_path.empty()) {
    const StateRange input_range = select_part_range(options.part_selector, result.input_state_count);
    StateIdReader read_ids;
    if (get_shard_field(result, "shard_count") != 0)
      read_ids = StateIdFetcher(client, result, input_range.get_end_state());
    map_writer.emplace(options.state_map_path, result.input_state_count, input_range, std::move(read_ids));
    std::uint64_t map_digest = 0;
    fetch_pieces(client, result, ResultDataset::kStateMap, input_range, [&](const ResultPiece& piece) {
      map_digest += piece.digest;
      map_writer->add_piece(piece);
    });
    map_writer->validate_entries(map_digest);
  }
  std::uint64_t range_digest = digest_shape(result.shape);
  const std::optional<OutputWindows> windows = fetch_output_windows(client, result, range);
  const StateRange positions = windows ? windows->extend_range(range) : range;
  fetch_pieces(client, result, ResultDataset::kRows, positions, [&](const ResultPiece& piece) {
    part_writer.add_piece(piece);
    range_digest += piece.digest;
    if (!windows)
      range_digest -= get_row_operations(result.shape)
                          .digest_excluded_rows(result.shape, piece, range, result.digest_formula);
    observe(std::uint64_t{piece.row_count} * range.row_count / positions.row_count);
  });
  range_digest -= part_writer.get_skipped_digest();
  const bool is_whole = range.row_count == result.shape.state_count;
  if (map_writer) derived_files.state_map = map_writer->take_file();
  if (!options.report_path.empty())
    derived_files.report =
        make_atomic_file(options.report_path, describe_download(result, options).dump(2) + "\n");
  part_writer.commit_file(is_whole ? result.digest : range_digest, std::move(derived_files));
}

nlohmann::ordered_json describe_download(const JobResult& result, const DownloadOptions& options) {
  nlohmann::ordered_json report;
  for (const char* name :
       {"name", "job_id", "state_count", "symbol_count", "input_digest", "reachable_state_count",
        "minimal_state_count", "digest", "numbering_digest", "version", "round", "attempt", "recovery_count",
        "worker_count", "created_at", "submitted_at", "finished_at", "phase_seconds"}) {
    report[name] = result.status.value(name, nlohmann::json());
  }
  // A job is complete only after the verifier's checks, which docs/design/verification.md lists.
  std::vector<std::string> checks = {"stored_input", "numbering",  "equivalence",
                                     "reachability", "minimality", "downloaded_rows"};
  if (get_shard_field(result, "shard_count") != 0) checks.emplace(checks.begin(), "shard_records");
  if (!options.state_map_path.empty()) checks.emplace_back("downloaded_state_map");
  if (!options.state_map_path.empty() && has_status_field(result, "state_id_digest"))
    checks.emplace_back("downloaded_state_ids");
  if (!options.label_table_path.empty() && has_status_field(result, "label_table_digest"))
    checks.emplace_back("downloaded_label_table");
  const StateRange range = select_part_range(options.part_selector, result.shape.state_count);
  const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
  report.update({{"first_state", range.first_state},
                 {"row_count", range.row_count},
                 {"client_version", get_program_version()},
                 {"downloaded_at", now.count()},
                 {"checks_passed", checks}});
  return report;
}

}  // namespace dfamin
