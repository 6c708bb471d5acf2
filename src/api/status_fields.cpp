#include "api/status_fields.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "api/phase.h"
#include "base/units.h"

namespace dfamin {

bool has_job_ended(const nlohmann::json& status) {
  const nlohmann::json& state = status.at("state");
  return state == "complete" || state == "failed" || state == "cancelled";
}

std::string format_job_state(const nlohmann::json& status) {
  std::string text = format_field(status, "state");
  if (text == "queued") text += ", position " + format_field(status, "queue_position");
  if (text == "uploading" && format_field(status, "reason") != "-") text += ", refused";
  if (format_field(status, "refused_input") != "-") text += ", different input refused";
  if (format_field(status, "refused_submission") != "-") text += ", submit refused";
  const std::string data_status = format_field(status, "data_status");
  return text + (data_status == "-" ? "" : ", data " + data_status);
}

nlohmann::json omit_unknown_counts(nlohmann::json status) {
  if (status.value("state_count", std::uint64_t{0}) == 0) status.erase("state_count");
  if (status.at("phase").is_null()) {
    for (const char* name : {"round", "committed_round", "block_count", "worker_count"}) status.erase(name);
  }
  return status;
}

int find_phase_index(const std::string& name) {
  int index = static_cast<int>(Phase::kDone);
  while (index >= 0 && get_phase_name(static_cast<Phase>(index)) != name) --index;
  return index;
}

std::string format_time(std::time_t unix_seconds) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime(unix_seconds));
}

std::string format_field(const nlohmann::json& object, const std::string& name) {
  const nlohmann::json value = object.value(name, nlohmann::json());
  if (value.is_null() || value == nlohmann::json("")) return "-";
  if (value.is_string()) return value;
  if (!value.is_number()) return value.dump();
  if (name.ends_with("_bytes")) return format_bytes(value);
  if (name.ends_with("_at")) return format_time(value);
  return value.is_number_float() ? fmt::format("{:.1f}", value.get<double>()) : format_count(value);
}

std::string format_elapsed_time(const nlohmann::json& status) {
  return format_duration(status.value("elapsed_seconds", 0.0));
}

std::vector<std::pair<std::string, double>> list_phase_times(const nlohmann::json& status) {
  std::vector<std::pair<std::string, double>> times;
  for (const auto& item : status.at("phase_seconds").items()) times.emplace_back(item.key(), item.value());
  std::ranges::stable_sort(times, {}, [](const auto& time) {
    return std::tuple(time.first == "outage", time.first != "upload", find_phase_index(time.first));
  });
  return times;
}

}  // namespace dfamin
