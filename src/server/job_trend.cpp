#include "server/job_trend.h"

#include <algorithm>
#include <array>

#include "api/status_fields.h"
#include "base/units.h"

namespace dfamin {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxTrendRowCount = 14;

struct Column {
  std::string_view heading;
  double (*get_value)(const json& job);
  std::string (*format_value)(double value);
};

double get_running_seconds(const json& job) {
  const json& phase_seconds = job.at("phase_seconds");
  return job.value("elapsed_seconds", 0.0) - phase_seconds.value("upload", 0.0) -
         phase_seconds.value("queue", 0.0);
}

std::string format_state_count(double count) { return format_count(static_cast<std::uint64_t>(count)); }

constexpr std::array<Column, 3> kColumns{
    {{"Running time", get_running_seconds, [](double seconds) { return format_duration(seconds); }},
     {"Input states", [](const json& job) { return job.value("state_count", 0.0); }, format_state_count},
     {"Result states", [](const json& job) { return job.value("minimal_state_count", 0.0); },
      format_state_count}}};

std::string get_series_prefix(const std::string& name) {
  return name.substr(0, name.find_first_of("0123456789"));
}

/// The latest comes first.
std::vector<const json*> list_series(const json& jobs, const std::string& prefix) {
  std::vector<const json*> series;
  for (const json& job : jobs) {
    if (job.at("state") == "complete" && get_series_prefix(job.at("name")) == prefix) series.push_back(&job);
  }
  std::ranges::stable_sort(series, std::greater(),
                           [](const json* job) { return job->value("finished_at", 0.0); });
  return series;
}

std::string find_first_series(const json& jobs) {
  std::map<std::string, std::size_t> complete_counts;
  for (const json& job : jobs) {
    if (job.at("state") == "complete") ++complete_counts[get_series_prefix(job.at("name"))];
  }
  for (const json& job : jobs) {
    if (std::string prefix = get_series_prefix(job.at("name")); complete_counts[prefix] > 1) return prefix;
  }
  return {};
}

Markup render_cell(const Column& column, std::span<const json* const> series, std::size_t index) {
  double max_value = 0;
  for (const json* job : series.first(std::min(series.size(), kMaxTrendRowCount)))
    max_value = std::max(max_value, column.get_value(*job));
  const double value = column.get_value(*series[index]);
  const double previous = index + 1 < series.size() ? column.get_value(*series[index + 1]) : 0;
  return format_markup("<td><meter value='{}' max='{}'></meter></td><td>{}</td><td class='muted'>{}</td>",
                       value, max_value, column.format_value(value),
                       previous > 0 ? fmt::format("{:+.1f}%", 100 * (value / previous - 1)) : "");
}

}  // namespace

Markup render_job_trend(const json& jobs, const std::string& selected_name) {
  const std::string prefix =
      selected_name.empty() ? find_first_series(jobs) : get_series_prefix(selected_name);
  const std::vector<const json*> series = list_series(jobs, prefix);
  if (series.size() < 2) return {};
  Markup rows{"<tr><th>Name</th>"};
  for (const Column& column : kColumns) rows += format_markup("<th colspan='3'>{}</th>", column.heading);
  rows += {"</tr>"};
  for (std::size_t index = 0; index < std::min(series.size(), kMaxTrendRowCount); ++index) {
    Markup cells;
    for (const Column& column : kColumns) cells += render_cell(column, series, index);
    rows += format_markup("<tr id='trend-{0}'><td><a href='/?job={0}'>{0}</a></td>{1}</tr>",
                          format_field(*series[index], "name"), cells);
  }
  return format_markup(
      "<section id='trend'><h2>Trend of {}*</h2><p class='muted'>The time excludes the upload and the queue. "
      "A percentage "
      "is the change from the row below.</p><div class='scroll' "
      "tabindex='0'><table>{}</table></div></section>",
      prefix, rows);
}

}  // namespace dfamin
