#pragma once

#include "job/publication/publication_client.h"

namespace dfamin {

/// Holds back a node's writes of jobs and of the placement until a publication has completed since its
/// services started. A rolled-back etcd reuses revisions and epoch numbers, and the records are ordered by
/// revision, so a write to it could replace a published end, commit or placement. The services restart after
/// every rollback. Thread-safe.
class WriteBarrier {
 public:
  WriteBarrier(Transport& transport, const Membership& membership)
      : transport_(transport), membership_(membership) {}

  /// Throws UnavailableError if no publication has completed, and a further one fails.
  void await_first_publication() {
    if (has_publication_) return;
    request_publication(transport_, membership_, {});
    record_publication();
  }

  void record_publication() { has_publication_ = true; }

 private:
  Transport& transport_;
  const Membership& membership_;
  std::atomic<bool> has_publication_ = false;
};

}  // namespace dfamin
