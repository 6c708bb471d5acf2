#pragma once

#include "base/clock.h"
#include "client/api_client.h"

namespace dfamin {

/// Throws JobConflictError. Requires that `status` has an `unconfirmed_upload`.
[[noreturn]] void reject_unconfirmed_upload(const nlohmann::json& status);

/// Tells an unconfirmed upload that is still running, and renews its record, from one that has died.
class UnconfirmedUploadWatch {
 public:
  /// Takes each status of one job. Returns whether it has an unconfirmed upload that may still end, and that
  /// no expected digest overrides. Throws JobConflictError once that has not been renewed for several
  /// intervals.
  bool has_running_upload(const nlohmann::json& status, bool has_expected_digest);

 private:
  std::int64_t revision_ = 0;
  Clock::time_point last_status_time_;
  Clock::duration silence_{};
};

/// Waits until the job of `status` has no unconfirmed upload, unless `expected_digest` overrides it, and
/// returns its latest status. Applies require_expected_input to each status.
nlohmann::json wait_for_confirmed_input(ApiClient& client, nlohmann::json status,
                                        std::optional<std::uint64_t> expected_digest);

}  // namespace dfamin
