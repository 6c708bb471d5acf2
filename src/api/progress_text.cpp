#include "api/progress_text.h"

#include <fmt/format.h>

#include "api/phase.h"
#include "api/status_fields.h"
#include "base/units.h"

namespace dfamin {
namespace {

using nlohmann::json;

/// Returns 0 for a field that is missing or null.
double get_number(const json& object, const char* name) {
  return object.contains(name) && object.at(name).is_number() ? object.at(name).get<double>() : 0;
}

std::string describe_state_share(const json& status, const char* name, std::string_view verb) {
  return fmt::format("{} of {} states {}", abbreviate_count(get_number(status, name)),
                     abbreviate_count(get_number(status, "state_count")), verb);
}

void add_step(const json& step, std::vector<std::string>& items) {
  if (!step.at("fraction").is_null()) {
    items.push_back(
        fmt::format("{} {:.0f}%", format_field(step, "name"), 100 * get_number(step, "fraction")));
    if (const double seconds = get_number(step, "seconds_left"); seconds >= 1)
      items.back() += fmt::format(" ({} more)", format_duration(seconds));
  } else if (!step.at("name").is_null()) {
    items.push_back(step.at("name"));
  }
  if (step.at("exchange_count") > 0) items.push_back("exchange " + format_field(step, "exchange_count"));
}

std::string describe_node(int node_id, const NodeHosts& hosts) {
  return fmt::format("node {}", node_id) + (hosts.contains(node_id) ? " (" + hosts.at(node_id) + ")" : "");
}

}  // namespace

double estimate_fraction(const json& status) {
  if (status.at("state") == "complete") return 1;
  const double state_count = std::max(1.0, get_number(status, "state_count"));
  if (status.contains("finished_shard_count"))
    return get_number(status, "finished_shard_count") / get_number(status, "shard_count");
  if (status.at("state") == "uploading") return get_number(status, "uploaded_state_count") / state_count;
  const int phase_index = std::max(0, find_phase_index(format_field(status, "phase")));
  const double count =
      get_number(status, status.at("phase") == "rounds" ? "block_count" : "reached_state_count");
  return (phase_index + count / state_count) / static_cast<int>(Phase::kDone);
}

std::string describe_position(const json& status) {
  if (has_job_ended(status)) return "";
  if (status.at("state") == "queued")
    return "position " + format_field(status, "queue_position") + " in the queue";
  if (status.contains("finished_shard_count")) {
    return fmt::format("{} of {} shard files have arrived", format_field(status, "finished_shard_count"),
                       format_field(status, "shard_count"));
  }
  if (status.at("state") == "uploading") {
    const double count = get_number(status, "uploaded_state_count");
    if (count == 0) return "no rows have arrived";
    const bool has_all_parts =
        get_number(status, "finished_state_count") == get_number(status, "state_count");
    return describe_state_share(status, "uploaded_state_count", "have arrived") +
           (has_all_parts && status.at("reason").is_null() ? ", not yet submitted" : "");
  }
  std::vector<std::string> items;
  if (get_number(status, "reached_state_count") > 0)
    items.push_back(describe_state_share(status, "reached_state_count", "reached"));
  if (status.at("phase") == "rounds") {
    items.push_back("round " + format_field(status, "round"));
    if (const double block_count = get_number(status, "block_count"); block_count > 1)
      items.push_back(abbreviate_count(block_count) + " blocks");
  }
  if (const json step = status.value("step", json()); !step.is_null()) add_step(step, items);
  return fmt::to_string(fmt::join(items, ", "));
}

std::string describe_time_left(const json& status) {
  const bool has_reference = !status.value("reference_job", json()).is_null();
  const std::string reference = format_field(status, "reference_job");
  if (const double seconds = get_number(status, "seconds_left"); seconds > 0)
    return "about " + format_duration(seconds) + (has_reference ? ", judging by job " + reference : "");
  if (status.at("state") != "running") return "unknown until the job runs";
  if (has_reference) return "unknown: its progress does not yet allow a comparison with job " + reference;
  return find_phase_index(format_field(status, "phase")) <= static_cast<int>(Phase::kOutput)
             ? "unknown: no complete job had a similar size and worker count"
             : "unknown until this step advances";
}

double get_idle_seconds(const json& status) {
  const double progress_time = get_number(status, "last_progress_at");
  if (progress_time == 0 || has_job_ended(status) || status.at("state") == "queued") return 0;
  return std::max(0.0,
                  get_number(status, "created_at") + get_number(status, "elapsed_seconds") - progress_time);
}

std::string describe_recovery(const json& recovery) {
  return fmt::format("{}, in {}: {}; resumed from round {}", format_time(recovery.at("time")),
                     format_field(recovery, "phase"), format_field(recovery, "cause"),
                     format_field(recovery, "resumed_from_round"));
}

LabeledTexts list_node_warnings(const json& status, const NodeHosts& hosts) {
  LabeledTexts warnings;
  for (const char* name : {"slow_nodes", "excluded_nodes"}) {
    std::vector<std::string> nodes;
    for (const int node_id : status.value(name, std::vector<int>()))
      nodes.push_back(describe_node(node_id, hosts));
    if (!nodes.empty()) warnings.emplace_back(name, fmt::to_string(fmt::join(nodes, ", ")));
  }
  return warnings;
}

LabeledTexts summarize_progress(const json& status, const NodeHosts& hosts) {
  LabeledTexts texts;
  if (const std::string position = describe_position(status); !position.empty())
    texts.emplace_back("progress", position);
  if (!has_job_ended(status)) {
    texts.emplace_back("time_left", describe_time_left(status));
    if (const double seconds = get_idle_seconds(status); seconds > 0)
      texts.emplace_back("last_progress", format_duration(seconds) + " ago");
  }
  if (const double count = get_number(status, "minimal_state_count"); count > 0) {
    texts.emplace_back("result_size", fmt::format("{} states, {:.3g}% of the input",
                                                  format_field(status, "minimal_state_count"),
                                                  100 * count / get_number(status, "state_count")));
  }
  std::ranges::move(list_node_warnings(status, hosts), std::back_inserter(texts));
  std::vector<std::string> delays;
  for (const json& delay : status.value("node_delays", json::array())) {
    delays.push_back(fmt::format("{} for {}", describe_node(delay.at("node"), hosts),
                                 format_duration(delay.at("seconds"))));
  }
  if (!delays.empty()) texts.emplace_back("delayed_by", fmt::to_string(fmt::join(delays, ", ")));
  return texts;
}

}  // namespace dfamin
