// The commands create, status, jobs, cancel and delete.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "api/job_tables.h"
#include "api/status_fields.h"
#include "automaton/digest.h"
#include "cli/client_commands.h"
#include "cli/local_commands.h"

namespace dfamin {
namespace {

using nlohmann::json;

/// Outlasts an election.
constexpr std::chrono::seconds kDefaultRetryTimeout{15};

void run_create(const ClientOptions& options) {
  // The client draws the ID, so that a repeated request finds its own job and replaces nothing.
  const JobId job_id = options.expected.job_id != 0 ? options.expected.job_id : generate_job_id();
  create_client(options).create_job(options.job_name, job_id);
  const json report = options.is_json ? json{{"name", options.job_name}, {"job_id", job_id}} : json(job_id);
  fmt::print("{}\n", report.dump());
}

void run_status(const ClientOptions& options, bool reports_tables) {
  ApiClient client = create_client(options);
  const json status = client.get_status(options.job_name);
  if (!reports_tables) return print_status(status, options.is_json);
  const JobSymbols symbols = client.get_symbols(options.job_name, status.at("job_id"));
  const auto [label_table, byte_classes] = decode_job_tables(symbols).rules;
  print_report({{"job_id", status.at("job_id")},
                {"table_digest", format_digest(get_table_digest(symbols.hash))},
                {"has_label_table", label_table || !status.value("shard_count", json()).is_null()},
                {"has_byte_classes", byte_classes.has_value()}},
               options.is_json);
}

void run_jobs(const ClientOptions& options) {
  const json jobs = create_client(options).list_jobs();
  if (options.is_json) {
    fmt::print("{}\n", jobs.dump());
    return;
  }
  std::size_t name_width = std::string_view("NAME").size();
  std::size_t state_width = std::string_view("uploading").size();
  for (const json& job : jobs) {
    name_width = std::max(name_width, format_field(job, "name").size());
    state_width = std::max(state_width, format_job_state(job).size());
  }
  const auto print_row = [&](std::string_view name, std::string_view state, const auto&... cells) {
    fmt::print("{:<{}}  {:<{}}  {:<12}  {:>7}  {:>13}  {:>13}  {:>13}  {:>11}\n", name, name_width, state,
               state_width, cells...);
  };
  print_row("NAME", "STATE", "PHASE", "ROUND", "INPUT STATES", "BLOCKS", "RESULT STATES", "ELAPSED");
  for (const json& status : jobs) {
    const json job = omit_unknown_counts(status);
    print_row(format_field(job, "name"), format_job_state(job), format_field(job, "phase"),
              format_field(job, "round"), format_field(job, "state_count"), format_field(job, "block_count"),
              format_field(job, "minimal_state_count"), format_elapsed_time(job));
  }
}

// Cancel and delete send the job's ID, so that a delayed copy of the request cannot affect a later job.

void run_cancel(const ClientOptions& options) {
  ApiClient client = create_client(options);
  print_status(client.cancel_job(options.job_name, client.get_status(options.job_name).at("job_id")),
               options.is_json);
}

void run_delete(const ClientOptions& options) {
  ApiClient client = create_client(options);
  const JobId job_id = client.find_job_id(options.job_name);
  const bool existed = job_id != 0 && (options.expected.job_id == 0 || options.expected.job_id == job_id);
  if (existed) client.delete_job(options.job_name, job_id);
  print_report({{"name", options.job_name}, {"existed", existed}}, options.is_json);
}

struct FragmentOptions : ClientOptions {
  std::vector<JobId> job_ids;
};

void add_delete_fragments_command(CLI::App& app) {
  const auto options = std::make_shared<FragmentOptions>();
  CLI::App& command =
      add_client_command(app, "delete-fragments", "Free the storage of jobs that have no record", *options);
  command.add_option("ID", options->job_ids, "The job IDs that `cluster status` names")
      ->required()
      ->check(CLI::Range(JobId{1}, kMaxJobId));
  add_retry_option(command, *options, kDefaultRetryTimeout);
  command.callback([options] {
    ApiClient client = create_client(*options);
    for (const JobId job_id : options->job_ids) client.delete_fragments(job_id);
    print_report({{"job_ids", options->job_ids}}, options->is_json);
  });
}

std::pair<CLI::App&, ClientOptions&> add_control_command(CLI::App& app, const std::string& name,
                                                         const std::string& description,
                                                         const std::function<void(const ClientOptions&)>& run,
                                                         bool has_job_argument = true) {
  const auto options = std::make_shared<ClientOptions>();
  CLI::App& command =
      (has_job_argument ? add_job_command : add_client_command)(app, name, description, *options);
  add_retry_option(command, *options, kDefaultRetryTimeout);
  command.callback([options, run] { run(*options); });
  return {command, *options};
}

}  // namespace

void add_job_control_commands(CLI::App& app) {
  const auto [create_command, create_options] = add_control_command(
      app, "create", "Start a new input, in place of an unsealed one, and print its job ID", run_create);
  add_job_id_option(create_command, create_options, "Use this ID, which makes the command safe to repeat");
  const auto reports_tables = std::make_shared<bool>();
  add_control_command(
      app, "status", "Report the status of a job",
      [reports_tables](const ClientOptions& options) { run_status(options, *reports_tables); })
      .first.add_flag("--tables", *reports_tables, "Report only which tables the job has, and their digest");
  add_control_command(app, "jobs", "List all jobs", run_jobs, /*has_job_argument=*/false);
  add_control_command(app, "cancel", "Stop a job that has not ended", run_cancel);
  const auto [command, options] =
      add_control_command(app, "delete", "Stop a job and free its name and storage", run_delete);
  add_job_id_option(command, options, "Delete the job only if it has this ID");
  add_delete_fragments_command(app);
}

}  // namespace dfamin
