#pragma once

#include "api/protocol.h"
#include "client/upload_check.h"

namespace dfamin {

/// Lets an upload start over if its segments have become unreadable before it could finish its parts.
class ResendPolicy {
 public:
  /// Each resend needs another fault of the cluster.
  static constexpr unsigned kMaxResendCount = 2;

  /// Returns whether the upload should start over after `error`. If so, `check` is up to date.
  bool prepare_resend(const HttpError& error, UploadCheck& check) {
    if (error.get_status() != http_status::kGone || ++resend_count_ > kMaxResendCount) return false;
    check.check_job(check.get_result().job_id);
    return true;
  }

 private:
  unsigned resend_count_ = 0;
};

}  // namespace dfamin
