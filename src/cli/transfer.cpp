// The commands upload, submit and download.
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "api/input_check.h"
#include "automaton/digest.h"
#include "base/clock.h"
#include "base/file.h"
#include "base/units.h"
#include "cli/client_commands.h"
#include "cli/job_table_options.h"
#include "cli/local_commands.h"
#include "cli/refusal_report.h"
#include "cli/shared_options.h"
#include "client/download.h"
#include "client/shard_upload.h"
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
  TablePaths tables;
  SubmitOptions submission;
  bool should_wait = false;
  OutputPaths paths;
  std::string part_selector = "0/1";
};

TransferObserver make_observer(ProgressDisplay& display, const std::string& stage, std::uint64_t total_count,
                               std::string_view unit = "states") {
  const auto start_time = Clock::now();
  return [=, &display, finished_count = std::uint64_t{0}](StateNumber state_count) mutable {
    finished_count = std::min(finished_count + state_count, total_count);
    const std::chrono::duration<double> elapsed = Clock::now() - start_time;
    display.show_progress(
        stage, static_cast<double>(finished_count) / std::max<std::uint64_t>(total_count, 1),
        fmt::format("{0} of {1} {3}, {2} {3}/s", abbreviate_count(finished_count),
                    abbreviate_count(total_count), abbreviate_count(finished_count / elapsed.count()), unit));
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

/// The steps that `submit` adds to an upload. See UploadOptions.
struct SubmissionSteps {
  std::function<void(const PartCheckResult& job, const std::string& symbol_hash)> check_job;
  decltype(UploadOptions::identify_submission) identify_submission;
};

/// Sets `job_id` as soon as it is known.
UploadSummary upload_input(ApiClient& client, ProgressDisplay& display, const TransferOptions& options,
                           const Input& input, JobId& job_id, const SubmissionSteps& steps = {}) {
  std::uint64_t state_count = 0;
  for (const Part& part : input.parts) state_count += part.range.row_count;
  std::uint64_t record_count = 0;
  for (const ShardFile& shard : input.shard_files)
    record_count += shard.header.match_count + shard.header.transition_count;
  const JobTables tables = read_job_tables(input, options.text, options.tables);
  UploadOptions upload{.thread_count = options.thread_count,
                       .expected = options.expected,
                       .symbols = encode_job_tables(tables),
                       .identify_submission = steps.identify_submission};
  if (input.mapped && !covers_all_states(input.parts))
    upload.result_digest = input.mapped->get_files()[0].get_result_digest();
  upload.observe_job_id = [&](JobId known_job_id) { job_id = known_job_id; };
  RuleTables job_rules;
  const TablePaths job_paths{.label_table = "job " + options.job_name};
  if (upload.symbols.hash.empty() && !input.parts.empty()) {
    upload.check_new_labels = [&](StateNumber first_state, std::span<const Label> labels) {
      require_known_labels(job_paths, job_rules, first_state, labels);
    };
  }
  upload.check_job = [&](const PartCheckResult& job) {
    require_supported_tables(options.job_name, job, tables, input.symbol_names, options.text.dialect);
    if (upload.result_digest && job.protocol_version < ProtocolVersion::kCurrent) {
      throw InvalidInputError(
          fmt::format("{}: a cluster before release 0.6.0 cannot check that .dfz parts belong to one result; "
                      "upload all parts with one command, or finish the upgrade",
                      input.files[0]));
    }
    if (steps.check_job) steps.check_job(job, upload.symbols.hash);
    if (upload.check_new_labels) job_rules = fetch_uploaded_rules(client, options.job_name, job);
  };
  upload.check_labels = [&](StateNumber first_state, std::span<const Label> labels) {
    require_known_labels(options.tables, tables.rules, first_state, labels);
  };
  UploadSummary summary = input.parts.empty()
                              ? upload_shards(client, options.job_name, input.shard_files, upload,
                                              make_observer(display, "upload", record_count, "records"))
                              : upload_parts(client, options.job_name, input.parts, upload,
                                             make_observer(display, "upload", state_count));
  display.finish_line();
  // Other parts of the job may have come with names.
  if (!input.symbol_names.empty() || summary.is_whole_input) save_symbol_names(input, options);
  return summary;
}

void run_upload(const TransferOptions& options) {
  allow_streamed_table();
  ProgressDisplay display;
  ApiClient client = create_client(options, &display);
  JobId job_id = options.expected.job_id;
  UploadSummary summary;
  run_and_report_refusal(options, RefusedCommand::kUpload, job_id, [&] {
    summary = upload_input(client, display, options, open_input(options.inputs, options.text), job_id);
  });
  print_report({{"name", options.job_name},
                {"sent_bytes", summary.sent_bytes},
                {"skipped_bytes", summary.skipped_bytes},
                {"digest_share", format_digest(summary.digest_share)}},
               options.is_json);
}

/// The node requires the same, but only after the upload.
void require_identified_input(const TransferOptions& options, const Input& input) {
  if (options.expected.job_id != 0 || options.expected.digest) return;
  if (input.files.empty()) reject_unidentified_input(options.job_name, "submit has no INPUT");
  try {
    input.parts.empty() ? validate_shard_coverage(input.shard_files) : validate_coverage(input.parts);
  } catch (const InvalidInputError& error) {
    reject_unidentified_input(options.job_name, fmt::format("INPUT is incomplete ({})", error.what()));
  }
}

/// Uploads the inputs of a submit command, and adds to `submission` what they say about the job's input.
/// Returns the version of the cluster.
ProtocolVersion upload_submitted_input(ApiClient& client, ProgressDisplay& display,
                                       const TransferOptions& options, SubmitOptions& submission) {
  const Input input = open_input(options.inputs, options.text);
  require_identified_input(options, input);
  if (!input.parts.empty()) validate_joint_coverage(client, options.job_name, input.parts);
  ProtocolVersion version{};
  const auto check_job = [&](const PartCheckResult& job, const std::string& symbol_hash) {
    version = job.protocol_version;
    if (!symbol_hash.empty())
      require_revocable_tables(client, options.job_name, job, options.expected, input);
    if (symbol_hash.empty() && !options.expected.table_digest) return;
    submission.expected_symbol_hash = symbol_hash.empty() ? job.symbol_hash : symbol_hash;
    require_table_digest(*submission.expected_symbol_hash, options.expected);
  };
  const auto identify_submission = [&](const UploadSummary& summary) {
    if (summary.is_whole_input) {
      // The upload compares all rows with those of this job.
      submission.job_id = summary.job_id;
      if (!options.expected.digest) submission.expected_input_digest = summary.digest_share;
    }
    return submission.get_input();
  };
  upload_input(client, display, options, input, submission.observed_job_id, {check_job, identify_submission});
  return version;
}

/// As upload_submitted_input, for a command without inputs.
ProtocolVersion look_up_submitted_job(ApiClient& client, const TransferOptions& options,
                                      SubmitOptions& submission) {
  require_identified_input(options, {});
  if (submission.observed_job_id == 0) submission.observed_job_id = client.find_job_id(options.job_name);
  if (submission.observed_job_id == 0) {
    throw InvalidInputError(
        fmt::format("nothing was uploaded to job {}, and submit has no INPUT; check the name and the uploads",
                    options.job_name));
  }
  const PartCheckResult job = client.check_parts(options.job_name, submission.observed_job_id, {});
  if (!options.text.symbol_names.empty() || !options.tables.is_empty() || options.expected.table_digest) {
    submission.expected_symbol_hash =
        identify_job_tables(client, options.job_name, job, options.expected, options.text, options.tables);
    require_table_digest(*submission.expected_symbol_hash, options.expected);
  }
  return job.protocol_version;
}

/// Makes the checks that a cluster of release 0.4.0 omits. It has no created jobs.
void check_submission_locally(ApiClient& client, const std::string& name, const SubmitOptions& submission) {
  if (!submission.expected_input_digest)
    reject_unidentified_input(name, "its ID identifies none on a cluster of release 0.4.0");
  const PartCheckResult job = client.check_parts(name, submission.observed_job_id, {});
  require_symbol_hash(name, job.symbol_hash, !job.has_unknown_symbols,
                      submission.expected_symbol_hash.value_or(""));
}

void run_submit(const TransferOptions& options) {
  allow_streamed_table();
  ProgressDisplay display;
  ApiClient client = create_client(options, &display);
  SubmitOptions submission = options.submission;
  submission.job_id = submission.observed_job_id = options.expected.job_id;
  submission.expected_input_digest = options.expected.digest;
  bool needs_local_check = false;
  run_and_report_refusal(options, RefusedCommand::kSubmit, submission.observed_job_id, [&] {
    const ProtocolVersion version = options.inputs.empty()
                                        ? look_up_submitted_job(client, options, submission)
                                        : upload_submitted_input(client, display, options, submission);
    needs_local_check = version == ProtocolVersion::kRelease040;
    if (needs_local_check) check_submission_locally(client, options.job_name, submission);
  });
  const nlohmann::json status = client.submit_job(options.job_name, submission);
  // Until the seal, an upload could still bring names.
  if (needs_local_check) check_submission_locally(client, options.job_name, submission);
  display.finish_line();
  ClientOptions wait_options = options;
  wait_options.expected = {status.at("job_id"), submission.expected_input_digest};
  if (options.should_wait) {
    wait_for_job(wait_options, kMaxTimeoutSeconds);
  } else {
    print_status(status, options.is_json);
  }
}

void run_download(const TransferOptions& options) {
  validate_output_paths(options.paths, options.text);
  ProgressDisplay display;
  ApiClient client = create_client(options, &display);
  const JobResult result = find_job_result(client, options.job_name, options.expected);
  const TextOptions text = apply_job_tables(client, result, options.expected, options.paths, options.text);
  validate_output_paths(options.paths, text);
  validate_state_map(options.paths, text, result.shape.start_state);
  const StateRange range = select_part_range(options.part_selector, result.shape.state_count);
  const DownloadOptions download{
      options.paths.output, options.paths.state_map,   options.part_selector,     options.thread_count, text,
      options.paths.report, options.paths.label_table, options.paths.byte_classes};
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
  add_job_id_option(command, *options);
  add_thread_option(command, options->thread_count);
  add_text_options(command, options->text);
  command.callback([options, run] { run(*options); });
  return {command, *options};
}

void add_upload_command(CLI::App& app) {
  const auto [command, options] =
      add_transfer_command(app, "upload", "Upload parts of a job's input", run_upload);
  command
      .add_option("INPUT", options.inputs,
                  "Parts or shard files, directories of them, or text (.att, .csv, .tsv)")
      ->required();
  add_table_options(command, options.tables, "to store with the job");
}

void add_submit_command(CLI::App& app) {
  const auto [command, options] =
      add_transfer_command(app, "submit", "Seal the input of a job and queue it", run_submit);
  command.add_option(
      "INPUT", options.inputs,
      "Inputs to upload first. Unless they cover all states, --job-id or --expect-input-digest is required");
  command
      .add_option("--workers", options.submission.worker_count,
                  "Number of computing nodes (default: automatic)")
      ->check(CLI::Range(1U, std::numeric_limits<std::uint32_t>::max()).description(""));
  add_input_digest_option(command, options);
  command.add_flag("--wait", options.should_wait, "Show the job's progress until it ends");
  command
      .add_option("--priority", options.submission.priority,
                  "A job runs before those of lower priority, and takes their nodes. Also changes the "
                  "priority of a waiting job")
      ->each([&submission = options.submission](const std::string&) { submission.changes_priority = true; })
      ->capture_default_str();
  add_table_options(command, options.tables, "to store with the job");
  add_jumps_option(command, options.submission.jump_mode);
  add_id_bits_option(command, options.submission.min_id_width);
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
  command
      .add_option("--label-table", options.paths.label_table, "Also write the rule IDs of each label as CSV")
      ->type_name("FILE");
  command
      .add_option("--byte-classes", options.paths.byte_classes, "Also write the symbol of each byte as CSV")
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
