#include "job/publication/write_barrier.h"

namespace dfamin {

/// Each failure takes seconds, in which a client could use the nodes that have rebuilt etcd. So in a long
/// outage the error is repeated at once, until the view changes or the node's store learns of a publication.
void WriteBarrier::await_recent_publication() {
  const Clock::time_point now = Clock::now();
  if (now - timeout_ < publication_time_.load()) return;
  const Revision revision = membership_.get_view()->revision;
  if (const std::lock_guard lock(mutex_); now < retry_time_ && revision == error_revision_)
    throw UnavailableError(error_);
  try {
    request_publication(transport_, membership_, {});
  } catch (const UnavailableError& error) {
    const std::lock_guard lock(mutex_);
    error_ = error.what();
    error_revision_ = revision;
    if (now >= start_time_ + timeout_) retry_time_ = Clock::now() + timeout_;
    throw;
  }
  publication_time_ = Clock::now();
}

void WriteBarrier::record_publication(std::int64_t generation_counter) {
  if (generation_counter == get_generation_counter(membership_.get_view()->revision))
    publication_time_ = Clock::now();
}

}  // namespace dfamin
