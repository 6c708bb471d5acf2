// The commands upload, submit and download.
#include <fmt/core.h>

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

/// Before any row is read, `validate_headers` gets the headers of the inputs and of the job's other parts.
UploadSummary upload_inputs(ApiClient& client, ProgressDisplay& display, const TransferOptions& options,
                            void (*validate_headers)(std::span<const Part>)) {
  const Input input = open_input(options.inputs, options.text);
  validate_headers(merge_with_uploaded_parts(client, options.job_name, input.parts));
  std::uint64_t state_count = 0;
  for (const Part& part : input.parts) state_count += part.range.row_count;
  const UploadSummary summary = upload_parts(client, options.job_name, input.parts,
                                             {options.thread_count, options.submission.expected_input_digest},
                                             make_observer(display, "upload", state_count));
  // A job has only symbol numbers, so the numbering that the reader chose must be kept here.
  if (input.symbol_names != options.text.symbol_names) {
    write_symbol_table(options.job_name, input.symbol_names);
    display.finish_line();
    fmt::print(stderr, "saved the symbol names; download with --symbol-table {}.syms\n", options.job_name);
  }
  return summary;
}

void run_upload(const TransferOptions& options) {
  ProgressDisplay display;
  ApiClient client = create_client(options, &display);
  const UploadSummary summary = upload_inputs(client, display, options, validate_parts);
  display.finish_line();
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
  if (!options.inputs.empty())
    submission.job_id = upload_inputs(client, display, options, validate_coverage).job_id;
  const nlohmann::json status = client.submit_job(options.job_name, submission);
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
  const JobResult result = find_job_result(client, options.job_name);
  validate_state_map(options.paths, options.text, result.shape.start_state);
  const StateRange range = select_part_range(options.part_selector, result.shape.state_count);
  const DownloadOptions download{options.paths.output, options.paths.state_map, options.part_selector,
                                 options.thread_count, options.text};
  download_result(client, result, download, make_observer(display, "download", range.row_count));
  if (!options.paths.report.empty())
    write_file_atomically(options.paths.report, describe_download(result, download).dump(2) + "\n");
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
  command
      .add_option_function<std::string>(
          "--expect-input-digest",
          [&submission = options.submission](const std::string& text) {
            submission.expected_input_digest = parse_digest(text);
          },
          "Refuse the job unless its input has this digest")
      ->type_name("HEX");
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
