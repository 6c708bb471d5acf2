#include "server/status_page.h"

#include <fmt/core.h>

#include <algorithm>
#include <ctime>

#include "api/status_fields.h"
#include "base/units.h"
#include "server/block_plot.h"

namespace dfamin {
namespace {

using nlohmann::json;

constexpr int kRefreshSeconds = 5;
constexpr std::size_t kMaxJobRowCount = 50;
constexpr std::size_t kMaxNodeRowCount = 16;

Markup render_state(const std::string& state) { return format_markup("<span class='{0}'>{0}</span>", state); }

template <typename... Cells>
Markup render_row(const Cells&... cells) {
  return {"<tr>" + (format_markup("<td>{}</td>", cells).source + ...) + "</tr>"};
}

Markup render_table(std::initializer_list<std::string_view> headings, const Markup& rows) {
  Markup header;
  for (const std::string_view heading : headings) header += format_markup("<th>{}</th>", heading);
  return format_markup("<table><tr>{}</tr>{}</table>", header, rows);
}

Markup render_omitted_count(std::size_t total_count, std::size_t shown_count, std::string_view command) {
  if (total_count <= shown_count) return {};
  return format_markup("<p class='muted'>{} more: see <code>{}</code>.</p>", total_count - shown_count,
                       command);
}

/// Puts the jobs that have started first, then the other unfinished ones, then the rest; newer before older.
void sort_jobs(json& jobs) {
  std::reverse(jobs.begin(), jobs.end());
  std::ranges::stable_sort(jobs.get_ref<json::array_t&>(), {}, [](const json& job) {
    return std::pair(has_job_ended(job), job.at("state") == "uploading" || job.at("state") == "queued");
  });
}

Markup render_job_list(const json& jobs) {
  Markup rows;
  for (std::size_t index = 0; index < std::min(jobs.size(), kMaxJobRowCount); ++index) {
    const json& job = jobs[index];
    rows += render_row(format_markup("<a href='/?job={0}'>{0}</a>", format_field(job, "name")),
                       render_state(job.at("state")), format_field(job, "phase"), format_field(job, "round"),
                       format_field(job, "state_count"), format_field(job, "block_count"),
                       format_field(job, "worker_count"), format_field(job, "submitted_at"),
                       format_elapsed_time(job));
  }
  return format_markup(
      "<section id='jobs'><h2>Jobs: {}</h2>{}{}</section>", jobs.size(),
      render_table({"Name", "State", "Phase", "Round", "States", "Blocks", "Workers", "Submitted", "Elapsed"},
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

Markup render_job_details(const json& job) {
  constexpr std::pair<const char*, const char*> kFields[] = {{"Input states", "state_count"},
                                                             {"Blocks", "block_count"},
                                                             {"Round", "round"},
                                                             {"Committed round", "committed_round"},
                                                             {"Recoveries", "recovery_count"},
                                                             {"Attempt", "attempt"},
                                                             {"Digest", "digest"}};
  Markup rows = render_row("Phase", format_field(job, "phase"));
  rows += render_row("Elapsed", format_elapsed_time(job));
  for (const auto& [label, name] : kFields) rows += render_row(label, format_field(job, name));
  const Markup reason =
      job.at("reason").is_null()
          ? Markup{}
          : format_markup("<p class='{}'>{}</p>", format_field(job, "state"), format_field(job, "reason"));
  return format_markup(
      "<section id='job'><h2>{}: {}</h2>{}<div class='columns'><div><h3>Progress</h3><table>{}</table></div>"
      "<div class='plot'><h3>Blocks by round</h3>{}</div>"
      "<div><h3>Time per phase</h3><table>{}</table></div></div></section>",
      format_field(job, "name"), render_state(job.at("state")), reason, rows,
      render_block_plot(job.at("blocks_by_round").get<BlockHistory>()), render_phase_times(job));
}

Markup render_jobs(JobService& service, const std::string& selected_name) {
  try {
    json jobs = service.list_jobs();
    sort_jobs(jobs);
    Markup sections;
    if (!jobs.empty()) {
      const auto selected = std::find_if(jobs.begin(), jobs.end(),
                                         [&](const json& job) { return job.at("name") == selected_name; });
      sections +=
          render_job_details(service.get_status((selected == jobs.end() ? jobs[0] : *selected).at("name")));
    }
    sections += render_job_list(jobs);
    return sections;
  } catch (const std::runtime_error& error) {
    return format_markup("<h2>Jobs</h2><p class='failed'>Cannot read the jobs: {}</p>", error.what());
  }
}

std::string get_node_health(const json& node) {
  if (node.value("removed", false)) return "removed";
  return node.at("healthy") ? "healthy" : "unhealthy";
}

double get_cpu_load(const json& node) {
  const json load = node.value("cpu_load", json());
  return load.is_number() ? load.get<double>() : 0;
}

/// Lists the unhealthy nodes and then the busiest ones, unless all fit.
Markup render_node_table(json::array_t nodes, const json& coordinator) {
  const Markup footer = render_omitted_count(nodes.size(), kMaxNodeRowCount, "dfamin cluster status");
  if (nodes.size() > kMaxNodeRowCount) {
    std::ranges::stable_sort(nodes, {}, [](const json& node) {
      return std::pair(get_node_health(node) != "unhealthy", -get_cpu_load(node));
    });
    nodes.resize(kMaxNodeRowCount);
  }
  Markup rows;
  for (const json& node : nodes) {
    rows += render_row(
        fmt::format("{}{}{}", node.at("id").dump(), node.at("id") == coordinator ? ", coordinator" : "",
                    node.value("voter", false) ? ", voter" : ""),
        format_field(node, "host"), format_field(node, "zone"), render_state(get_node_health(node)),
        format_field(node, "cpu_load") + " / " + format_field(node, "thread_count"),
        format_field(node, "resident_bytes") + " / " + format_field(node, "memory_limit_bytes"),
        format_field(node, "stored_bytes"),
        node.value("disk_full", false) ? "full" : format_field(node, "free_disk_bytes"));
  }
  Markup table =
      render_table({"Node", "Host", "Zone", "Health", "Cores used", "Memory", "Stored", "Free disk"}, rows);
  table += footer;
  return table;
}

Markup render_nodes(const json& cluster) {
  Markup cells;
  for (const json& node : cluster.at("nodes")) {
    cells += format_markup("<span class='{0}' title='{1}: {0}, {2} cores, {3}'>{4}</span>",
                           get_node_health(node), format_field(node, "host"), format_field(node, "cpu_load"),
                           format_field(node, "resident_bytes"), node.at("id").dump());
  }
  return format_markup("<section id='nodes'><h2>Nodes</h2><p class='grid'>{}</p>{}</section>", cells,
                       render_node_table(cluster.at("nodes"), cluster.at("coordinator")));
}

std::string_view get_cluster_warning(const json& cluster) {
  if (!cluster.value("connected", true))
    return "This node has no quorum: its view of the nodes is out of date.";
  return cluster.value("fully_redundant", true) ? ""
                                                : "Stored data is not yet confirmed to be fully redundant.";
}

Markup render_summary(const json& cluster) {
  std::map<std::string, std::size_t> node_counts;
  for (const json& node : cluster.at("nodes")) ++node_counts[get_node_health(node)];
  return format_markup(
      "<p class='muted'>{} of {} nodes healthy, coordinator {}, at {}</p>"
      "<p class='stalled'>{}</p>",
      node_counts["healthy"], node_counts["healthy"] + node_counts["unhealthy"],
      format_field(cluster, "coordinator"), format_time(std::time(nullptr)), get_cluster_warning(cluster));
}

}  // namespace

std::string render_status_page(JobService& service, const std::string& selected_name) {
  const json cluster = service.get_cluster_status();
  return format_markup(
             "<!doctype html><html lang='en'><head><meta charset='utf-8'><title>dfamin</title>"
             "<meta name='viewport' content='width=device-width, initial-scale=1'>"
             "<meta http-equiv='refresh' content='{}'><link rel='stylesheet' href='/status.css'></head>"
             "<body><h1>dfamin</h1>{}{}{}</body></html>",
             kRefreshSeconds, render_summary(cluster), render_jobs(service, selected_name),
             render_nodes(cluster))
      .source;
}

}  // namespace dfamin
