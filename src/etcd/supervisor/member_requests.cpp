#include "etcd/supervisor/member_requests.h"

#include "net/rpc.h"

namespace dfamin {
namespace {

constexpr MethodId kMemberRequestMethod = 204;
constexpr std::chrono::seconds kCallTimeout{1};
constexpr std::chrono::seconds kRequestLifetime{3};

}  // namespace

MemberRequests::MemberRequests(Transport& transport) : transport_(transport) {
  serve_calls<MemberRequest>(transport, kMemberRequestMethod, [this](MemberRequest request) {
    const std::lock_guard lock(mutex_);
    State& state = states_[request];
    state = {Clock::now() + kRequestLifetime, state.is_acknowledged && Clock::now() < state.expiry_time};
    return state.is_acknowledged;
  });
}

MemberRequests::~MemberRequests() { transport_.unregister_handler(kMemberRequestMethod); }

bool MemberRequests::handle_request(MemberRequest request, const std::function<void()>& handler) {
  std::unique_lock lock(mutex_);
  if (Clock::now() >= states_[request].expiry_time) return false;
  lock.unlock();
  handler();
  lock.lock();
  states_[request].is_acknowledged = true;
  return true;
}

bool send_member_request(Transport& transport, const std::vector<NodeId>& node_ids, MemberRequest request) {
  auto replies =
      call_peers<bool>(transport, node_ids, kMemberRequestMethod, encode_message(request), kCallTimeout);
  return std::ranges::all_of(node_ids, [&](NodeId node_id) { return replies[node_id]; });
}

}  // namespace dfamin
