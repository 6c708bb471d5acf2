#include "server/status_page.h"

#include <fmt/core.h>

#include <algorithm>
#include <ctime>

#include "api/progress_text.h"
#include "api/status_fields.h"
#include "base/units.h"
#include "server/block_plot.h"
#include "server/job_trend.h"

namespace dfamin {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxJobRowCount = 50;
constexpr std::size_t kMaxRunningJobCount = 12;
constexpr std::size_t kMaxProblemJobCount = 5;
constexpr std::size_t kMaxNodeRowCount = 16;
constexpr std::size_t kMaxRecoveryRowCount = 5;

Markup render_state(const std::string& state) { return format_markup("<span class='{0}'>{0}</span>", state); }

/// A refused submission leaves a sealed job intact.
bool has_refusal(const json& job) {
  return format_field(job, "refused_input") != "-" ||
         (job.at("state") == "uploading" && !job.at("reason").is_null());
}

bool is_running_or_stalled(const json& job) {
  return job.at("state") == "running" || job.at("state") == "stalled";
}

/// A running or stalled job shows its reason among the running jobs.
bool has_problem(const json& job) {
  return !is_running_or_stalled(job) && job.at("state") != "cancelled" &&
         (format_field(job, "reason") != "-" || has_refusal(job));
}

Markup render_job_state(const json& job) {
  const bool is_usable = format_field(job, "data_status") == "-" && !has_refusal(job);
  return format_markup("<span class='{}'>{}</span>", is_usable ? format_field(job, "state") : "failed",
                       format_job_state(job));
}

Markup render_job_link(const json& job) {
  return format_markup("<a href='/?job={0}'>{0}</a>", format_field(job, "name"));
}

template <typename... Cells>
Markup render_cells(const Cells&... cells) {
  return {(format_markup("<td>{}</td>", cells).source + ...)};
}

template <typename... Cells>
Markup render_row(const Cells&... cells) {
  return format_markup("<tr>{}</tr>", render_cells(cells...));
}

Markup render_table(std::initializer_list<std::string_view> headings, const Markup& rows) {
  Markup header;
  for (const std::string_view heading : headings) header += format_markup("<th>{}</th>", heading);
  return format_markup("<div class='scroll' tabindex='0'><table><tr>{}</tr>{}</table></div>", header, rows);
}

Markup render_omitted_count(std::size_t total_count, std::size_t shown_count, std::string_view command) {
  if (total_count <= shown_count) return {};
  return format_markup("<p class='muted'>{} more: see <code>{}</code>.</p>", total_count - shown_count,
                       command);
}

/// Puts the jobs that have started first, then the queued ones, then the rest; newer before older. An upload
/// is among the rest, because it may be abandoned.
void sort_jobs(json& jobs) {
  std::reverse(jobs.begin(), jobs.end());
  std::ranges::stable_sort(jobs.get_ref<json::array_t&>(), {}, [](const json& job) {
    return std::pair(has_job_ended(job) || job.at("state") == "uploading", job.at("state") == "queued");
  });
}

Markup render_job_list(const json& jobs) {
  Markup rows;
  for (std::size_t index = 0; index < std::min(jobs.size(), kMaxJobRowCount); ++index) {
    const json job = omit_unknown_counts(jobs[index]);
    const Markup cells = render_cells(
        render_job_link(job), render_job_state(job), format_field(job, "phase"), format_field(job, "round"),
        format_field(job, "state_count"), format_field(job, "block_count"),
        format_field(job, "minimal_state_count"), format_field(job, "worker_count"),
        format_field(job, "submitted_at"), format_elapsed_time(job));
    rows += format_markup("<tr id='row-{}'>{}</tr>", format_field(job, "name"), cells);
  }
  return format_markup("<section id='jobs'><h2>Jobs: {}</h2>{}{}</section>", jobs.size(),
                       render_table({"Name", "State", "Phase", "Round", "Input states", "Blocks",
                                     "Result states", "Workers", "Submitted", "Elapsed"},
                                    rows),
                       render_omitted_count(jobs.size(), kMaxJobRowCount, "dfamin jobs"));
}

Markup render_phase_times(const json& job) {
  const auto phase_times = list_phase_times(job);
  double total_seconds = 0;
  for (const auto& [phase, seconds] : phase_times) total_seconds += seconds;
  Markup rows;
  for (const auto& [phase, seconds] : phase_times) {
    rows +=
        render_row(phase, format_markup("<progress value='{}' max='{}'></progress>", seconds, total_seconds),
                   format_duration(seconds));
  }
  return rows;
}

Markup render_reasons(const json& job) {
  Markup lines;
  if (!job.at("reason").is_null()) {
    const std::string reason = format_field(job, "reason");
    const bool is_warning = job.at("state") == "stalled" || reason == format_field(job, "refused_submission");
    lines += format_markup("<p class='{}'>{}</p>", is_warning ? "stalled" : "failed", reason);
  }
  if (const std::string refusal = format_field(job, "refused_input"); refusal != "-")
    lines += format_markup("<p class='failed'><span class='label'>Refused input:</span> {}</p>", refusal);
  return lines;
}

Markup render_progress(const json& job, const NodeHosts& hosts = {}) {
  Markup lines;
  for (auto [label, text] : summarize_progress(job, hosts)) {
    const bool is_warning = label.ends_with("_nodes") || label == "delayed_by";
    std::ranges::replace(label, '_', ' ');
    lines += format_markup("<p class='{}'><span class='label'>{}:</span> {}</p>", is_warning ? "stalled" : "",
                           label, text);
  }
  return lines;
}

/// The latest comes first.
Markup render_recoveries(const json& job) {
  Markup items;
  const json recoveries = job.value("recoveries", json::array());
  for (std::size_t row = 1; row <= std::min<std::size_t>(recoveries.size(), kMaxRecoveryRowCount); ++row)
    items += format_markup("<li>{}</li>", describe_recovery(recoveries[recoveries.size() - row]));
  if (recoveries.empty()) return {};
  return format_markup("<h3>Recoveries</h3><ul>{}</ul>{}", items,
                       render_omitted_count(recoveries.size(), kMaxRecoveryRowCount, "dfamin status"));
}

Markup render_job_details(const json& job, const NodeHosts& hosts) {
  constexpr std::pair<const char*, const char*> kFields[] = {{"Input states", "state_count"},
                                                             {"Blocks", "block_count"},
                                                             {"Round", "round"},
                                                             {"Committed round", "committed_round"},
                                                             {"Recoveries", "recovery_count"},
                                                             {"Attempt", "attempt"},
                                                             {"Submitted", "submitted_at"},
                                                             {"Finished", "finished_at"},
                                                             {"Input digest", "input_digest"},
                                                             {"Result digest", "digest"}};
  Markup rows = render_row("Phase", format_field(job, "phase"));
  rows += render_row("Elapsed", format_elapsed_time(job));
  for (const auto& [label, name] : kFields) rows += render_row(label, format_field(job, name));
  return format_markup(
      "<section id='job'><h2>{}: {}</h2>{}{}<div class='columns'><div><h3>Details</h3><table>{}</table></div>"
      "<div class='plot'><h3>Blocks by round</h3>{}</div>"
      "<div><h3>Time per phase</h3><table>{}</table></div></div>{}</section>",
      format_field(job, "name"), render_job_state(job), render_reasons(job), render_progress(job, hosts),
      rows, render_block_plot(job.at("blocks_by_round").get<BlockHistory>()), render_phase_times(job),
      render_recoveries(job));
}

/// `parts` are in ascending order.
Markup render_upload(JobService& service, const json& job) {
  StateNumber first_missing_state = 0;
  PartRange last_part;
  std::size_t part_count = 0;
  constexpr std::size_t kPageSize = 4096;
  for (std::size_t page = 0; part_count == page * kPageSize; ++page) {
    for (const PartRange& part : service.list_parts(job.at("name"), last_part.get_end_state(), kPageSize)) {
      if (part.first_state == first_missing_state) first_missing_state += part.row_count;
      last_part = part;
      ++part_count;
    }
  }
  const bool has_gap = first_missing_state < last_part.shape.state_count;
  const Markup bar =
      has_refusal(job) ? Markup() : format_markup("<progress value='{}'></progress>", estimate_fraction(job));
  return format_markup(
      "<section id='job'><h2>{}: {}</h2>{}{}{}<p>Complete parts: {}. "
      "{}</p></section>",
      format_field(job, "name"), render_job_state(job), render_reasons(job), bar, render_progress(job),
      format_count(part_count),
      has_gap ? fmt::format("The first {} outside them is {}.",
                            last_part.is_shard() ? "shard_index" : "state", format_count(first_missing_state))
              : "");
}

/// Returns a section with a summary of each of the first `max_count` `jobs` for which `is_included` holds, or
/// nothing if there is none.
Markup render_job_summaries(std::string_view section_id, std::string_view heading, std::span<const json> jobs,
                            std::size_t max_count, bool (*is_included)(const json&), const NodeHosts& hosts) {
  Markup summaries;
  std::size_t count = 0;
  for (const json& job : jobs) {
    if (!is_included(job) || ++count > max_count) continue;
    Markup lines = render_reasons(job);
    if (is_running_or_stalled(job)) {
      lines += format_markup(
          "<p><span class='label'>Phase:</span> {} <span class='label'>Workers:</span> {} <span "
          "class='label'>Elapsed:</span> {}</p>",
          format_field(job, "phase"), format_field(job, "worker_count"), format_elapsed_time(job));
      lines += render_progress(job, hosts);
    }
    summaries += format_markup("<div id='{}-{}'><h3>{}: {}</h3>{}</div>", section_id,
                               format_field(job, "name"), render_job_link(job), render_job_state(job), lines);
  }
  if (count == 0) return {};
  return format_markup("<section id='{}'><h2>{}: {}</h2><div class='summaries'>{}</div>{}</section>",
                       section_id, heading, count, summaries,
                       render_omitted_count(count, max_count, "dfamin jobs"));
}

struct JobListing {
  json jobs = json::array();  ///< In the order of sort_jobs.
  json status;                ///< Of the selected job, or else of the first one. Null if there is none.
  Markup upload;              ///< The section of that job, if it is uploading.
  std::string error;
};

JobListing read_job_listing(JobService& service, const std::string& selected_name) try {
  JobListing listing{.jobs = service.list_jobs()};
  sort_jobs(listing.jobs);
  const auto job = std::ranges::find_if(listing.jobs, [&](const json& entry) {
    return selected_name.empty() || entry.at("name") == selected_name;
  });
  if (job == listing.jobs.end()) return listing;
  listing.status = service.get_status(job->at("name"));
  if (listing.status.at("state") == "uploading") listing.upload = render_upload(service, listing.status);
  return listing;
} catch (const std::runtime_error& error) {
  return {.error = error.what()};
}

Markup render_jobs(const JobListing& listing, const std::string& selected_name, const NodeHosts& hosts) {
  if (!listing.error.empty()) {
    return format_markup(
        "<section id='jobs'><h2>Jobs</h2><p class='failed'>Cannot read the jobs: {}</p></section>",
        listing.error);
  }
  const std::span<const json> jobs = listing.jobs.get_ref<const json::array_t&>();
  const bool is_overview = selected_name.empty() && !jobs.empty();
  Markup sections;
  if (is_overview && std::ranges::count_if(jobs, is_running_or_stalled) > 1)
    sections += render_job_summaries("running", "Running jobs", jobs, kMaxRunningJobCount,
                                     is_running_or_stalled, hosts);
  if (!listing.status.is_null()) {
    sections += listing.status.at("state") == "uploading"
                    ? listing.upload
                    : render_job_details(omit_unknown_counts(listing.status), hosts);
  } else if (!selected_name.empty()) {
    sections +=
        {"<section id='job'><h2 class='failed'>No such job</h2><p>The job in the address "
         "was deleted, or never existed.</p></section>"};
  }
  if (is_overview)
    sections += render_job_summaries("problems", "Other jobs with a problem", jobs.subspan(1),
                                     kMaxProblemJobCount, has_problem, hosts);
  if (!listing.status.is_null()) sections += render_job_trend(listing.jobs, selected_name);
  sections += render_job_list(listing.jobs);
  return sections;
}

NodeHosts list_node_hosts(const json& cluster) {
  NodeHosts hosts;
  for (const json& node : cluster.at("nodes")) hosts.emplace(node.at("id"), format_field(node, "host"));
  return hosts;
}

double get_cpu_load(const json& node) {
  const json load = node.value("cpu_load", json());
  return load.is_number() ? load.get<double>() : 0;
}

/// The limit is unknown, and 0, until the serving node has had a quorum.
std::string format_usage(const json& node, const char* usage_name, const char* limit_name) {
  const bool has_limit = node.value(limit_name, 0.0) > 0;
  return format_field(node, usage_name) + (has_limit ? " / " + format_field(node, limit_name) : "");
}

/// Lists the unhealthy nodes and then the busiest ones, unless all fit.
Markup render_node_table(json::array_t nodes, const json& coordinator) {
  const Markup footer = render_omitted_count(nodes.size(), kMaxNodeRowCount, "dfamin cluster status");
  if (nodes.size() > kMaxNodeRowCount) {
    std::ranges::stable_sort(nodes, {}, [](const json& node) {
      return std::pair(node.at("state") != "down" && node.at("state") != "silent", -get_cpu_load(node));
    });
    nodes.resize(kMaxNodeRowCount);
  }
  Markup rows;
  for (const json& node : nodes) {
    rows += render_row(
        fmt::format("{}{}{}", node.at("id").dump(), node.at("id") == coordinator ? ", coordinator" : "",
                    node.value("voter", false) ? ", voter" : ""),
        format_field(node, "host"), format_field(node, "zone"), render_state(format_field(node, "state")),
        format_field(node, "job"), format_usage(node, "cpu_load", "thread_count"),
        format_usage(node, "resident_bytes", "memory_limit_bytes"), format_field(node, "stored_bytes"),
        node.value("disk_full", false) ? "full" : format_field(node, "free_disk_bytes"));
  }
  Markup table = render_table(
      {"Node", "Host", "Zone", "Health", "Job", "Cores used", "Memory", "Stored", "Free disk"}, rows);
  table += footer;
  return table;
}

Markup render_nodes(const json& cluster) {
  Markup cells;
  for (const json& node : cluster.at("nodes")) {
    cells +=
        format_markup("<span class='{0}' title='{1}: {0}, {2} cores, {3}'>{4}</span>",
                      format_field(node, "state"), format_field(node, "host"), format_field(node, "cpu_load"),
                      format_field(node, "resident_bytes"), node.at("id").dump());
  }
  return format_markup("<section id='nodes'><h2>Nodes</h2><p class='grid'>{}</p>{}</section>", cells,
                       render_node_table(cluster.at("nodes"), cluster.at("coordinator")));
}

Markup render_summary(const json& cluster) {
  std::map<std::string, std::size_t> node_counts;
  for (const json& node : cluster.at("nodes")) ++node_counts[node.at("state")];
  const std::size_t node_count = cluster.at("nodes").size() - node_counts["removed"];
  const std::string health =
      cluster.at("connected")
          ? fmt::format("{} of {} nodes healthy, coordinator {}", node_counts["healthy"], node_count,
                        format_field(cluster, "coordinator"))
          : fmt::format("No quorum, {} of {} nodes reply", node_counts["no-quorum"], node_count);
  Markup problems;
  for (const json& problem : cluster.at("problems"))
    problems += format_markup("<li>{}</li>", problem.get<std::string>());
  if (problems.source.empty() && !cluster.at("fully_redundant"))
    problems = {"<li class='stalled'>Stored data is not yet confirmed to be fully redundant.</li>"};
  return format_markup(
      "<header id='summary'><p class='muted'>{}, at {}</p><ul class='failed'>{}</ul></header>", health,
      format_time(std::time(nullptr)), problems);
}

}  // namespace

std::string render_status_page(JobService& service, const std::string& selected_name) {
  // First the jobs: if reading them times out, the status of the cluster is recent enough to say why.
  const JobListing listing = read_job_listing(service, selected_name);
  const json cluster = service.get_cluster_status();
  return format_markup(
             "<!doctype html><html lang='en'><head><meta charset='utf-8'><title>dfamin</title>"
             "<meta name='viewport' content='width=device-width, initial-scale=1'>"
             "<link rel='stylesheet' href='/status.css'><script src='/status.js' defer></script>"
             "<noscript><meta http-equiv='refresh' content='5'></noscript></head><body><h1><a "
             "href='/'>dfamin</a></h1>"
             "<p id='stale' hidden></p>"
             "<main>{}{}{}</main></body></html>",
             render_summary(cluster), render_jobs(listing, selected_name, list_node_hosts(cluster)),
             render_nodes(cluster))
      .source;
}

}  // namespace dfamin
