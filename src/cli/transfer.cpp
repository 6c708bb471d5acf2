// The commands upload, submit and download.
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "api/input_check.h"
#include "automaton/digest.h"
#include "base/clock.h"
#include "base/file.h"
#include "base/symbolic_links.h"
#include "base/units.h"
#include "cli/client_commands.h"
#include "cli/local_commands.h"
#include "cli/shared_options.h"
#include "client/download.h"
#include "client/job_symbols.h"
#include "client/unconfirmed_upload_watch.h"
#include "client/upload.h"
#include "client/upload_check.h"
#include "interchange/companion_search.h"
#include "interchange/input_files.h"
#include "interchange/job_symbol_table.h"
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
  return [=, &display, finished_count = std::uint64_t{0}](StateNumber state_count) mutable {
    finished_count = std::min(finished_count + state_count, total_count);
    const std::chrono::duration<double> elapsed = Clock::now() - start_time;
    display.show_progress(
        stage, static_cast<double>(finished_count) / total_count,
        fmt::format("{} of {} states, {} states/s", abbreviate_count(finished_count),
                    abbreviate_count(total_count), abbreviate_count(finished_count / elapsed.count())));
  };
}

/// The job has the names, so no failure of the local copy fails the command.
void save_symbol_names(const Input& input, const TransferOptions& options) try {
  TextOptions text = options.text;
  std::ranges::copy(input.protected_files, std::back_inserter(text.protected_files));
  if (!save_job_symbol_table(options.job_name, input.symbol_names, text) && !input.symbol_names.empty()) {
    spdlog::info("{} belongs to a user or to another file, so only the job has the symbol names",
                 get_symbol_table_path(options.job_name));
  }
} catch (const std::runtime_error& error) {
  spdlog::warn("only the job has the symbol names: {}", error.what());
}

/// For a job whose names are only in ./JOB.syms, where the releases before 0.4.0 kept them.
void require_saved_names(const SymbolNames& names, const std::string& job_name, AttDialect dialect) {
  const std::string table_path = get_symbol_table_path(job_name);
  if (!names.empty() && std::filesystem::exists(table_path) &&
      !has_symbol_names(table_path, names, dialect)) {
    throw JobConflictError(describe_different_input(job_name, "it has other symbol names, in " + table_path));
  }
}

/// If so, an invalid file may hide a valid one with other rows.
bool has_several_files(std::span<const std::string> inputs) try {
  if (inputs.size() > 1) return true;
  return std::filesystem::is_directory(inputs[0]) && find_input_files(inputs).paths.size() > 1;
} catch (const std::runtime_error&) {
  return true;
}

/// Reads no file, because the upload can die during that.
bool may_have_symbol_names(const std::filesystem::path& path) try {
  if (std::filesystem::is_directory(path)) {
    return std::ranges::any_of(
        std::filesystem::recursive_directory_iterator(
            path, std::filesystem::directory_options::follow_directory_symlink),
        [](const auto& entry) {
          return find_text_format(entry.path()) == TextFormat::kAtt ||
                 get_plain_path(entry.path()).ends_with(".syms") ||
                 (entry.is_symlink() && !entry.is_directory() && may_have_symbol_names(entry.path()));
        });
  }
  return std::ranges::any_of(follow_links(path), [](const std::filesystem::path& name) {
    return find_text_format(name) == TextFormat::kAtt ||
           std::ranges::any_of(list_candidate_paths(name, CompanionKind::kSymbolTable), has_directory_entry);
  });
} catch (const std::runtime_error&) {
  return true;
}

/// With `must_cover_all_states`, a gap between the inputs and the job's other parts is found before any row
/// is read. Sets `job_id` as soon as it is known.
UploadSummary upload_inputs(ApiClient& client, ProgressDisplay& display, const TransferOptions& options,
                            bool must_cover_all_states, JobId& job_id) {
  UploadAnnouncement announcement(
      client, options.job_name, options.inputs,
      !options.text.symbol_names.empty() || std::ranges::any_of(options.inputs, may_have_symbol_names));
  Input input;
  try {
    input = open_input(options.inputs, options.text);
  } catch (const InvalidInputError&) {
    job_id = announcement.try_get_job_id();
    if (job_id != 0 && !has_several_files(options.inputs)) announcement.withdraw_upload();
    throw;
  }
  announcement.set_has_symbol_names(!input.symbol_names.empty());
  try {
    if (must_cover_all_states) validate_joint_coverage(client, options.job_name, input.parts);
  } catch (const InvalidInputError&) {
    job_id = announcement.try_get_job_id();
    // The upload stays unconfirmed exactly if the job has some of its states.
    if (job_id != 0) UploadCheck(client, options.job_name, announcement, input.parts).check_job(job_id);
    throw;
  }
  std::uint64_t state_count = 0;
  for (const Part& part : input.parts) state_count += part.range.row_count;
  const UploadOptions upload{
      options.thread_count, options.expected_input_digest,
      encode_job_symbols(input.symbol_names, options.text.dialect),
      [&](JobId known_job_id) { job_id = known_job_id; },
      [&] { require_saved_names(input.symbol_names, options.job_name, options.text.dialect); }};
  UploadSummary summary = upload_parts(client, options.job_name, announcement, input.parts, upload,
                                       make_observer(display, "upload", state_count));
  display.finish_line();
  // Other parts of the job may have come with names.
  if (!input.symbol_names.empty() || summary.is_whole_input) save_symbol_names(input, options);
  return summary;
}

/// Lets the status page know about `error`. That does not justify a delay of the error.
void report_refusal(ClientOptions options, JobId job_id, const std::exception& error) try {
  options.retry_timeout_seconds = 0;
  if (job_id != 0) create_client(options).record_refusal(options.job_name, job_id, {.reason = error.what()});
} catch (const std::exception& report_error) {
  spdlog::debug("the job has no record of this refusal: {}", report_error.what());
}

/// Returns the result of `transfer`, which may set `job_id`, and reports its refusal before it rethrows it.
template <typename Transfer>
auto run_reported(const ClientOptions& options, const JobId& job_id, Transfer transfer) {
  try {
    return transfer();
  } catch (const JobConflictError&) {
    throw;  // The node has recorded it.
  } catch (const InvalidInputError& error) {
    report_refusal(options, job_id, error);
    throw;
  } catch (const JobRefusedError& error) {
    report_refusal(options, job_id, error);
    throw;
  }
}

void run_upload(const TransferOptions& options) {
  ProgressDisplay display;
  ApiClient client = create_client(options, &display);
  JobId job_id = 0;
  const UploadSummary summary = run_reported(options, job_id, [&] {
    return upload_inputs(client, display, options, /*must_cover_all_states=*/false, job_id);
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
  submission.allows_unconfirmed_upload = true;
  ClientOptions wait_options = options;
  nlohmann::json status = run_reported(options, submission.job_id, [&] {
    if (options.inputs.empty()) {
      submission.job_id = client.find_job_id(options.job_name);
    } else {
      wait_options.is_input_compared =
          upload_inputs(client, display, options, /*must_cover_all_states=*/true, submission.job_id)
              .is_whole_input;
    }
    return client.submit_job(options.job_name, submission);
  });
  if (!wait_options.is_input_compared)
    status = wait_for_confirmed_input(client, status, options.expected_input_digest);
  display.finish_line();
  if (options.should_wait) {
    wait_for_job(wait_options, status.at("job_id"), kMaxTimeoutSeconds);
  } else {
    print_status(status, options.is_json);
  }
}

/// Returns the options that give the output the job's symbol names.
TextOptions apply_job_symbols(ApiClient& client, const JobResult& result, TextOptions text) {
  const JobSymbols symbols = client.get_symbols(result.name, result.job_id);
  const std::string table_path = get_symbol_table_path(result.name);
  // A job of an earlier release adopts the names of a repeated upload, which no node can compare.
  const bool has_original_names = result.status.at("records_symbol_names");
  if (text.symbol_names.empty()) {
    text.symbol_names = decode_job_symbols(symbols, text.dialect);
    if (!has_original_names) require_saved_names(text.symbol_names, result.name, text.dialect);
    if (symbols.hash.empty() && !has_original_names && std::filesystem::exists(table_path)) {
      fmt::print(stderr, "the output has symbol numbers; for the names in {0}, add --symbol-table {0}\n",
                 table_path);
      text.protected_files.emplace_back(table_path);
    }
  } else if (symbols.hash.empty()
                 ? text.is_protected(table_path) && is_job_symbol_table(table_path)
                 : has_original_names && hash_symbol_names(text.symbol_names) != symbols.hash) {
    // A table cannot tell the literal names of foma from escapes, but the job can.
    SymbolNames names = decode_job_symbols(symbols, text.dialect);
    if (hash_symbol_names(names) != hash_symbol_names(text.symbol_names)) {
      throw InvalidInputError(fmt::format("job {} has {} symbol names; download it without --symbol-table",
                                          result.name, symbols.hash.empty() ? "no" : "other"));
    }
    text.symbol_names = std::move(names);
  }
  return text;
}

void run_download(const TransferOptions& options) {
  validate_output_paths(options.paths, options.text);
  ProgressDisplay display;
  ApiClient client = create_client(options, &display);
  const JobResult result = find_job_result(client, options.job_name, options.expected_input_digest);
  const TextOptions text = apply_job_symbols(client, result, options.text);
  validate_state_map(options.paths, text, result.shape.start_state);
  const StateRange range = select_part_range(options.part_selector, result.shape.state_count);
  const DownloadOptions download{
      options.paths.output, options.paths.state_map, options.part_selector, options.thread_count, text,
      options.paths.report};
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
