#include "client/unconfirmed_upload_watch.h"

#include <fmt/core.h>

#include "api/input_check.h"
#include "client/upload_announcement.h"

namespace dfamin {
namespace {

constexpr auto kMaxSilence = 5 * kUploadRenewalInterval;
constexpr std::chrono::milliseconds kPollInterval{500};

}  // namespace

void reject_unconfirmed_upload(const nlohmann::json& status) {
  const nlohmann::json& upload = status.at("unconfirmed_upload");
  reject_unconfirmed_upload(status.at("name").get<std::string>(), upload.at("first_state"),
                            upload.at("end_state"), upload.at("may_have_other_names"));
}

bool UnconfirmedUploadWatch::has_running_upload(const nlohmann::json& status, bool has_expected_digest) {
  const nlohmann::json upload = status.value("unconfirmed_upload", nlohmann::json());
  if (upload.is_null() || (has_expected_digest && upload.at("may_have_other_names") == false)) return false;
  const auto now = Clock::now();
  // During an outage, the upload cannot renew its record.
  silence_ += std::min<Clock::duration>(now - std::exchange(last_status_time_, now), kUploadRenewalInterval);
  const std::int64_t revision = upload.at("revision");
  if (std::exchange(revision_, revision) != revision) silence_ = {};
  if (silence_ >= kMaxSilence) reject_unconfirmed_upload(status);
  return true;
}

nlohmann::json wait_for_confirmed_input(ApiClient& client, nlohmann::json status,
                                        std::optional<std::uint64_t> expected_digest) {
  const std::string name = status.at("name");
  const JobId job_id = status.at("job_id");
  for (UnconfirmedUploadWatch watch; status.at("job_id") == job_id; status = client.get_status(name)) {
    require_expected_input(status, expected_digest);
    if (!watch.has_running_upload(status, expected_digest.has_value())) return status;
    std::this_thread::sleep_for(kPollInterval);
  }
  throw JobNotFoundError(fmt::format("job {} was deleted", name));
}

}  // namespace dfamin
