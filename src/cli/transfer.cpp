// The commands upload, submit and download.
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "automaton/digest.h"
#include "base/clock.h"
#include "base/file.h"
#include "base/units.h"
#include "cli/client_commands.h"
#include "cli/local_commands.h"
#include "cli/shared_options.h"
#include "client/download.h"
#include "client/upload.h"
#include "interchange/symbol_table.h"

namespace dfamin {
namespace {

/// Outlasts a restart of all nodes.
constexpr std::chrono::seconds kDefaultRetryTimeout{60};

struct TransferOptions : ClientOptions {
  unsigned thread_count = 1;
  std::vector<std::string> inputs;
  TextOptions text;
  SubmitOptions submission;
  bool should_wait = false;
  OutputPaths paths;
  std::string part_selector = "0/1";
};

TransferObserver make_observer(ProgressDisplay& display, const std::string& stage,
                               std::uint64_t total_count) {
  const auto start_time = Clock::now();
  return [=, &display, finished_count = std::uint64_t{0}](StateId state_count) mutable {
    finished_count = std::min(finished_count + state_count, total_count);
    const std::chrono::duration<double> elapsed = Clock::now() - start_time;
    display.show_progress(
        stage, static_cast<double>(finished_count) / total_count,
        fmt::format("{} of {} states, {} states/s", abbreviate_count(finished_count),
                    abbreviate_count(total_count), abbreviate_count(finished_count / elapsed.count())));
  };
}

bool has_other_names(const std::string& table_path, const SymbolNames& names, AttDialect dialect) {
  const auto decode_name = [&](const std::string& name) { return decode_symbol_name(name, dialect); };
  return std::filesystem::exists(table_path) &&
         !std::ranges::equal(read_symbol_table(table_path, dialect).symbol_names, names, {}, decode_name,
                             decode_name);
}

/// Before an upload: removes the table that an earlier job of the same name has left.
void remove_stale_names(ApiClient& client, const TransferOptions& options) {
  const std::string table_path = get_symbol_table_path(options.job_name);
  if (std::error_code ignored;
      std::filesystem::equivalent(table_path, options.text.lossy_table_path, ignored))
    throw InvalidInputError(fmt::format("{}: the job's symbol names would replace this input", table_path));
  if (client.list_parts(options.job_name).empty()) std::filesystem::remove(table_path);
}

/// A job has only symbol numbers, so the numbering that the reader chose must be kept here.
void save_symbol_names(const Input& input, const TransferOptions& options) {
  const std::string table_path = get_symbol_table_path(options.job_name);
  if (has_other_names(table_path, input.symbol_names, options.text.dialect)) {
    const std::string message =
        fmt::format("job {} already has other symbol names, in {}; use another name or delete the job",
                    options.job_name, table_path);
    // The job may now have parts of two alphabets, unless this input is all of it.
    if (!covers_all_states(input.parts)) throw JobConflictError(message);
    throw InvalidInputError(message);
  }
  write_symbol_table(options.job_name, input.symbol_names);
  fmt::print(stderr, "saved the symbol names; download with --symbol-table {}\n", table_path);
}

/// With `must_cover_all_states`, a gap between the inputs and the job's other parts is found before any row
/// is read.
UploadSummary upload_inputs(ApiClient& client, ProgressDisplay& display, const TransferOptions& options,
                            bool must_cover_all_states) {
  const Input input = open_input(options.inputs, options.text);
  const std::vector<Part> headers = merge_with_uploaded_parts(client, options.job_name, input.parts);
  if (must_cover_all_states) validate_coverage(headers);
  const bool has_new_names = input.symbol_names != options.text.symbol_names;
  if (has_new_names) remove_stale_names(client, options);
  std::uint64_t state_count = 0;
  for (const Part& part : input.parts) state_count += part.range.row_count;
  const UploadSummary summary = upload_parts(client, options.job_name, input.parts,
                                             {options.thread_count, options.expected_input_digest},
                                             make_observer(display, "upload", state_count));
  display.finish_line();
  if (has_new_names) save_symbol_names(input, options);
  return summary;
}

/// Lets the commands on other machines, and the status page, know about `error`.
void report_refusal(ClientOptions options, const std::exception& error, bool is_different_input) {
  // Any other refusal is only displayed, and does not justify a delay of the error.
  if (!is_different_input) options.retry_timeout_seconds = 0;
  try {
    ApiClient client = create_client(options);
    client.record_refusal(options.job_name, client.get_status(options.job_name).at("job_id"),
                          {is_different_input, error.what()});
  } catch (const std::exception& report_error) {
    if (is_different_input) spdlog::warn("the job has no record of this refusal: {}", report_error.what());
  }
}

/// Returns the result of `transfer`, and reports its refusal before it rethrows it. A JobConflictError is the
/// refusal of a different input only if `is_upload`.
template <typename Transfer>
auto run_reported(const ClientOptions& options, bool is_upload, Transfer transfer) {
  try {
    return transfer();
  } catch (const JobConflictError& error) {
    if (is_upload) report_refusal(options, error, /*is_different_input=*/true);
    throw;
  } catch (const InvalidInputError& error) {
    report_refusal(options, error, /*is_different_input=*/false);
    throw;
  } catch (const JobRefusedError& error) {
    report_refusal(options, error, /*is_different_input=*/false);
    throw;
  }
}

void run_upload(const TransferOptions& options) {
  ProgressDisplay display;
  ApiClient client = create_client(options, &display);
  const UploadSummary summary = run_reported(options, /*is_upload=*/true, [&] {
    return upload_inputs(client, display, options, /*must_cover_all_states=*/false);
  });
  print_report({{"name", options.job_name},
                {"sent_bytes", summary.sent_bytes},
                {"skipped_bytes", summary.skipped_bytes},
                {"digest_share", format_digest(summary.digest_share)}},
               options.is_json);
}

void run_submit(const TransferOptions& options) {
  ProgressDisplay display;
  ApiClient client = create_client(options, &display);
  SubmitOptions submission = options.submission;
  submission.expected_input_digest = options.expected_input_digest;
  if (!options.inputs.empty()) {
    submission.job_id = run_reported(options, /*is_upload=*/true, [&] {
      return upload_inputs(client, display, options, /*must_cover_all_states=*/true).job_id;
    });
  }
  const nlohmann::json status = run_reported(options, /*is_upload=*/false,
                                             [&] { return client.submit_job(options.job_name, submission); });
  display.finish_line();
  if (options.should_wait) {
    wait_for_job(options, status.at("job_id"), kMaxTimeoutSeconds);
  } else {
    print_status(status, options.is_json);
  }
}

void run_download(const TransferOptions& options) {
  validate_output_paths(options.paths, options.text);
  if (const std::string table_path = get_symbol_table_path(options.job_name);
      options.text.symbol_names.empty() && std::filesystem::exists(table_path)) {
    fmt::print(stderr, "the output has symbol numbers; for the names in {0}, add --symbol-table {0}\n",
               table_path);
  }
  ProgressDisplay display;
  ApiClient client = create_client(options, &display);
  const JobResult result = find_job_result(client, options.job_name, options.expected_input_digest);
  validate_state_map(options.paths, options.text, result.shape.start_state);
  const StateRange range = select_part_range(options.part_selector, result.shape.state_count);
  const DownloadOptions download{options.paths.output,  options.paths.state_map,
                                 options.part_selector, options.thread_count,
                                 options.text,          options.paths.report};
  download_result(client, result, download, make_observer(display, "download", range.row_count));
  display.finish_line();
  print_report({{"name", options.job_name},
                {"first_state", range.first_state},
                {"row_count", range.row_count},
                {"minimal_state_count", result.shape.state_count},
                {"digest", format_digest(result.digest)}},
               options.is_json);
}

std::pair<CLI::App&, TransferOptions&> add_transfer_command(CLI::App& app, const std::string& name,
                                                            const std::string& description,
                                                            void (*run)(const TransferOptions&)) {
  const auto options = std::make_shared<TransferOptions>();
  CLI::App& command = add_job_command(app, name, description, *options);
  add_retry_option(command, *options, kDefaultRetryTimeout);
  add_thread_option(command, options->thread_count);
  add_text_options(command, options->text);
  command.callback([options, run] { run(*options); });
  return {command, *options};
}

void add_upload_command(CLI::App& app) {
  const auto [command, options] =
      add_transfer_command(app, "upload", "Upload parts of a job's input", run_upload);
  command.add_option("INPUT", options.inputs, "Part files, directories of them, or text (.att, .csv, .tsv)")
      ->required();
}

void add_submit_command(CLI::App& app) {
  const auto [command, options] =
      add_transfer_command(app, "submit", "Seal the input of a job and queue it", run_submit);
  command.add_option("INPUT", options.inputs, "Inputs to upload first");
  command
      .add_option("--workers", options.submission.worker_count,
                  "Number of computing nodes (default: automatic)")
      ->check(CLI::Range(1U, std::numeric_limits<std::uint32_t>::max()).description(""));
  add_input_digest_option(command, options);
  command.add_flag("--wait", options.should_wait, "Show the job's progress until it ends");
  command
      .add_option("--priority", options.submission.priority,
                  "A job runs before those of lower priority, and interrupts them")
      ->capture_default_str();
  add_jumps_option(command, options.submission.jump_mode);
}

void add_download_command(CLI::App& app) {
  const auto [command, options] =
      add_transfer_command(app, "download", "Fetch the result of a complete job", run_download);
  add_output_options(command, options.paths);
  add_input_digest_option(command, options);
  command
      .add_option("--report", options.paths.report,
                  "Also write the digests, counts, times and checks as JSON")
      ->type_name("FILE");
  command.add_option("--part", options.part_selector, "Fetch only range I, from 0, of N equal ranges")
      ->type_name("I/N");
}

}  // namespace

void add_transfer_commands(CLI::App& app) {
  add_upload_command(app);
  add_submit_command(app);
  add_download_command(app);
}

}  // namespace dfamin
