#include "job/publication/publication_client.h"

#include <fmt/core.h>

#include <thread>

#include "etcd/client/etcd_gateway.h"
#include "job/publication/write_barrier.h"
#include "net/rpc.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

/// No further attempt starts after this time, which an election after a resignation does not exceed.
constexpr auto kRetryDuration = 2s;
constexpr auto kRetryInterval = 50ms;
/// A demand may first wait for the end of another publication.
constexpr auto kCallTimeout = 2 * kPublicationTimeout + 1s;
constexpr auto kProblemTimeout = 1s;

}  // namespace

PublicationResult request_publication(Transport& transport, Membership& membership,
                                      PublicationDemand demand) {
  const auto deadline = Clock::now() + kRetryDuration;
  std::string error = "the cluster has no coordinator";
  for (;;) {
    if (const std::optional<Coordinator> coordinator = membership.get_view()->coordinator) {
      demand.fencing_token = coordinator->fencing_token;
      std::future<Bytes> call =
          transport.call_method(coordinator->node_id, Lane::kControl, kAwaitPublicationMethod,
                                encode_message(demand), kCallTimeout);
      // A paused coordinator is replaced before the call times out.
      while (call.wait_for(kRetryInterval) != std::future_status::ready &&
             membership.get_view()->coordinator == coordinator && membership.is_connected()) {
      }
      if (call.wait_for(0s) == std::future_status::ready) {
        try {
          const auto result = decode_message<PublicationResult>(call.get());
          // The view follows a new etcd before the services restart.
          if (membership.get_etcd().get_gateway().uses_generation(result.generation)) return result;
          error = "this node has yet to join the rebuilt etcd";
        } catch (const UnavailableError& failure) {
          error = failure.what();
        }
      } else {
        error = fmt::format("the coordinator, node {}, does not answer", coordinator->node_id);
      }
    }
    if (Clock::now() >= deadline) throw UnavailableError("cannot store the job records: " + error);
    std::this_thread::sleep_for(kRetryInterval);
  }
}

PublicationResult PublicationClient::await_publication(PublicationDemand demand) {
  const PublicationResult result = request_publication(node_.transport, node_.membership, std::move(demand));
  read_revision_ = result.read_revision;
  if (write_barrier_ != nullptr) write_barrier_->record_publication(result.generation.counter);
  return result;
}

Revision PublicationClient::get_known_revision() const {
  return std::max(read_revision_.load(), node_.mirror.get_snapshot()->revision);
}

std::vector<std::string> PublicationClient::fetch_problems() const {
  const std::optional<Coordinator> coordinator = node_.membership.get_view()->coordinator;
  if (!coordinator) return {};
  return call_peers<std::vector<std::string>>(node_.transport, {coordinator->node_id},
                                              kListRecordProblemsMethod, {},
                                              kProblemTimeout)[coordinator->node_id];
}

}  // namespace dfamin
