#include "base/space_reserver.h"

namespace dfamin {
namespace {

constexpr std::uint64_t kStepBytes = 2 << 20;

}  // namespace

SpaceReserver::SpaceReserver(const AtomicFile& file)
    : thread_([this, &file](const std::stop_token& stop_token) {
        for (std::uint64_t offset = 0; wait_for_request(offset + kStepBytes, stop_token);
             offset += kStepBytes) {
          file.reserve_space(offset, kStepBytes);
        }
      }) {}

void SpaceReserver::request_size(std::uint64_t size) {
  const std::scoped_lock lock(mutex_);
  if (size / kStepBytes <= requested_size_ / kStepBytes) return;
  requested_size_ = size;
  request_grew_.notify_one();
}

bool SpaceReserver::wait_for_request(std::uint64_t size, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  request_grew_.wait(lock, stop_token, [&] { return requested_size_ >= size; });
  return !stop_token.stop_requested();
}

}  // namespace dfamin
