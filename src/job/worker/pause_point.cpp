#include "job/worker/pause_point.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/clock.h"
#include "base/file.h"

namespace dfamin {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PauseCondition, phase, round, step, is_save, number)

PausePoint::PausePoint(const std::string& job_name, std::function<bool()> is_aborted)
    : is_aborted_(std::move(is_aborted)) {
  const char* directory = secure_getenv("DFAMIN_TEST_PAUSE_DIRECTORY");
  if (directory == nullptr) return;
  condition_file_ = std::filesystem::path(directory) / (job_name + ".pause");
  condition_ = read_condition();
}

void PausePoint::pause_if_reached(const Progress& progress, std::string_view step_name, bool is_save) {
  constexpr std::chrono::milliseconds kPollInterval{20};
  const std::string_view phase_name = get_phase_name(progress.phase);
  if (!condition_ || condition_->is_save != is_save || progress.round < condition_->round ||
      (!condition_->phase.empty() && condition_->phase != phase_name) ||
      (!condition_->step.empty() && condition_->step != step_name))
    return;
  const nlohmann::json position = {
      {"number", condition_->number}, {"phase", phase_name}, {"round", progress.round}, {"step", step_name}};
  spdlog::info("event=job_paused file={} position={}", condition_file_.string(), position.dump());
  is_paused_ = true;
  const auto start_time = Clock::now();
  write_file_atomically(condition_file_.string() + "d", position.dump());
  const std::optional<PauseCondition> reached = condition_;
  while ((condition_ = read_condition()) == reached && !is_aborted_())
    std::this_thread::sleep_for(kPollInterval);
  paused_seconds_ += std::chrono::duration<double>(Clock::now() - start_time).count();
  is_paused_ = false;
}

std::optional<PauseCondition> PausePoint::read_condition() const {
  std::ifstream stream(condition_file_);
  if (!stream) return std::nullopt;
  return nlohmann::json::parse(stream).get<PauseCondition>();
}

}  // namespace dfamin
