#pragma once

#include "job/publication/publication_client.h"

namespace dfamin {

/// Deletes the uploading jobs that had no upload request for `node.config.upload_expiry`. Idle time is
/// measured on the monotonic clock, and saved now and then, so that the next coordinator continues it. Not
/// thread-safe.
class UploadExpiry {
 public:
  UploadExpiry(const NodeContext& node, PublicationClient& publications)
      : node_(node), publications_(publications) {}

  /// The coordinator calls it every few seconds.
  void expire_uploads();

 private:
  struct IdlePeriod {
    Revision activity_revision = 0;
    Clock::time_point start_time;
    std::chrono::seconds saved_duration{0};
  };

  void check_upload(const Job& job);

  NodeContext node_;
  PublicationClient& publications_;
  std::map<std::string, IdlePeriod> periods_;  ///< By job name.
};

}  // namespace dfamin
