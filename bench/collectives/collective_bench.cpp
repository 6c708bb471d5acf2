// Times collective operations, and checks what they deliver.
//
//   collective_bench --ranks 16                    threads of one process
//   collective_bench --nodes 8                     TLS over loopback
//   collective_bench --peers a:7390,b:7390 --index 0 --ca FILE --certificate FILE --key FILE    once per peer
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <atomic>

#include "base/clock.h"
#include "base/hash.h"
#include "collective/collectives.h"
#include "collective/in_process.h"
#include "tests/support/test_groups.h"

namespace dfamin {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

struct Options {
  std::vector<std::string> cases = {"reduce",
                                    "sparse",
                                    "exchange",
                                    "exchange --size 15KiB",
                                    "exchange --size 16MiB",
                                    "broadcast --size 4MiB"};
  Rank rank_count = 1;
  NodeId node_count = 0;
  double seconds = 1;
  std::vector<std::string> peers;
  TransportOptions transport;
  unsigned bulk_stream_count = 0;
};

struct BenchmarkCase {
  std::string text;
  std::string operation;
  std::size_t size = 0;
  unsigned halving_count = 0;  ///< Each exchange halves `size` up to this many times, as a job's sizes vary.
  unsigned pause_milliseconds = 0;  ///< Before each operation, and not timed.
  RoutingOptions routing;
};

BenchmarkCase parse_case(const std::string& text) {
  BenchmarkCase parsed{.text = text};
  const CLI::AsSizeValue size_units(/*kb_is_1000=*/true);
  CLI::App parser;
  parser.add_option("operation", parsed.operation)
      ->required()
      ->check(CLI::IsMember({"reduce", "broadcast", "sparse", "exchange"}));
  parser.add_option("--size", parsed.size)->transform(size_units);
  parser.add_option("--halvings", parsed.halving_count);
  parser.add_option("--pause", parsed.pause_milliseconds);
  parser.add_option("--radix", parsed.routing.radix);
  parser.add_option("--fan-out", parsed.routing.fan_out);
  parser.add_option("--direct", parsed.routing.direct_threshold)->transform(size_units);
  parser.add_option("--scatter", parsed.routing.scatter_threshold)->transform(size_units);
  parser.parse(text);
  return parsed;
}

/// Returns whether the result is correct. Only the size and the ends of a message are compared.
bool run_operation(Communicator& communicator, const BenchmarkCase& benchmark, Rank local_rank_count,
                   std::size_t index) {
  const auto tag = static_cast<std::byte>(index);
  const Rank rank_count = communicator.get_rank_count();
  const auto is_valid = [tag](const Bytes& message, std::size_t size) {
    return message.size() == size && (size == 0 || (message[0] == tag && message.back() == tag));
  };
  if (benchmark.operation == "reduce") return all_reduce_value<Rank>(communicator, 1) == rank_count;
  if (benchmark.operation == "broadcast") {
    Bytes message(communicator.get_rank() == 0 ? benchmark.size : 0, tag);
    message = communicator.broadcast_bytes(std::move(message));
    communicator.gather_bytes({});  // Makes rank 0 wait for the delivery.
    return is_valid(message, benchmark.size);
  }
  const std::size_t size =
      benchmark.size / local_rank_count / rank_count >> mix_bits(index) % (benchmark.halving_count + 1);
  const Delivery<std::byte> delivery =
      communicator.exchange_bytes(std::vector(rank_count, Bytes(size, tag)), 0,
                                  {.summary = {1}, .is_sparse = benchmark.operation == "sparse"});
  return sum_summaries(delivery.summaries, 0) == rank_count &&
         std::all_of(delivery.messages.begin(), delivery.messages.end(),
                     [&](const Bytes& message) { return is_valid(message, size); });
}

void measure_case(Communicator& communicator, const BenchmarkCase& benchmark, const Options& options) {
  std::vector<double> times;
  const auto time_operation = [&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(benchmark.pause_milliseconds));
    const Clock::time_point start_time = Clock::now();
    if (!run_operation(communicator, benchmark, options.rank_count, times.size())) {
      fmt::print(stderr, "wrong result on rank {}: {}\n", communicator.get_rank(), benchmark.text);
      std::abort();
    }
    return Milliseconds(Clock::now() - start_time).count();
  };
  const double first_time = time_operation();
  double total_time = 0;
  while (all_reduce_value<Rank>(communicator, total_time >= options.seconds * 1000) == 0) {
    const std::size_t target_count = times.size() + times.size() / 4 + 3;
    while (times.size() < target_count) total_time += times.emplace_back(time_operation());
  }
  if (communicator.get_rank() != 0) return;
  std::sort(times.begin(), times.end());
  fmt::print("{:<48} mean {:9.4f}  p50 {:9.4f}  p99 {:9.4f}  max {:7.1f}  first {:7.1f} ms\n", benchmark.text,
             total_time / times.size(), times[times.size() / 2], times[times.size() * 99 / 100], times.back(),
             first_time);
  std::fflush(stdout);
}

using GroupRunner = std::function<void(EpochId, const RoutingOptions&, const RankFunction&)>;

void measure_cases(const Options& options, const GroupRunner& run_group) {
  EpochId epoch = 0;
  for (const std::string& text : options.cases) {
    const BenchmarkCase benchmark = parse_case(text);
    run_group(++epoch, benchmark.routing,
              [&](Communicator& communicator) { measure_case(communicator, benchmark, options); });
  }
}

/// Sends 1 MiB requests one after another, as storage does. The peer has no handler and replies with an
/// error.
void run_bulk_stream(Transport& transport, NodeId peer, const std::atomic<bool>& is_stopped) {
  constexpr MethodId kUnhandledMethod = 99;
  if (is_stopped) return;
  transport.call_method(
      peer, Lane::kBulk, kUnhandledMethod, Bytes(1 << 20, std::byte{0}), std::chrono::minutes(1),
      [&, peer](const CallResult& /*result*/) { run_bulk_stream(transport, peer, is_stopped); });
}

std::vector<GroupMember> list_members(NodeId node_count, Rank rank_count) {
  std::vector<GroupMember> members(node_count);
  for (NodeId node = 0; node < node_count; ++node) members[node] = {node, rank_count};
  return members;
}

PeerAddress parse_address(const std::string& text) {
  const std::size_t colon = text.rfind(':');
  return {text.substr(0, colon), static_cast<std::uint16_t>(std::stoul(text.substr(colon + 1)))};
}

void measure_on_hosts(const Options& options) {
  raise_open_file_limit();
  std::atomic<bool> is_stopped = false;
  TransportOptions transport_options = options.transport;
  transport_options.listen_address = {"0.0.0.0",
                                      parse_address(options.peers.at(options.transport.node_id)).port};
  Transport transport(transport_options);
  GroupRegistry registry(transport);
  const NodeId node_count = options.peers.size();
  for (NodeId node = 0; node < node_count; ++node)
    transport.set_peer_address(node, parse_address(options.peers[node]));

  // Groups stay alive, and the process lingers, for peers that are still in the last operation.
  std::vector<std::unique_ptr<NetworkGroup>> groups;
  const GroupRunner run_group = [&](EpochId epoch, const RoutingOptions& routing,
                                    const RankFunction& run_rank) {
    groups.push_back(registry.create_group(epoch, list_members(node_count, options.rank_count), routing));
    run_local_ranks(*groups.back(), run_rank);
  };
  run_group(0, {}, [](Communicator& communicator) { all_reduce_value<Rank>(communicator, 1); });
  const Clock::time_point start_time = Clock::now();
  for (unsigned stream = 1; stream <= options.bulk_stream_count; ++stream)
    run_bulk_stream(transport, (transport.get_node_id() + stream) % node_count, is_stopped);
  measure_cases(options, run_group);
  is_stopped = true;
  if (transport.get_node_id() == 0 && options.bulk_stream_count > 0) {
    fmt::print("bulk lane: {:.1f} MB/s\n", transport.get_traffic(Lane::kBulk).bytes_sent / 1e3 /
                                               Milliseconds(Clock::now() - start_time).count());
  }
  std::this_thread::sleep_for(std::chrono::seconds(1));
}

void run_benchmark(const Options& options) {
  if (!options.peers.empty()) return measure_on_hosts(options);
  std::optional<TestGroups> network;
  if (options.node_count > 0) network.emplace(options.node_count);
  measure_cases(options, [&](EpochId epoch, const RoutingOptions& routing, const RankFunction& run_rank) {
    if (!network) return run_in_process(options.rank_count, run_rank);
    network->run_group(epoch, list_members(options.node_count, options.rank_count), routing, run_rank);
  });
}

}  // namespace
}  // namespace dfamin

int main(int argc, char** argv) {
  dfamin::Options options;
  CLI::App app("Times collective operations");
  app.add_option("cases", options.cases,
                 "Each is 'reduce|broadcast|sparse|exchange [--size BYTES_PER_NODE] [--halvings N] [--pause "
                 "MS] [--radix N] [--direct "
                 "BYTES] [--scatter BYTES] [--fan-out N]'");
  app.add_option("--ranks", options.rank_count, "Ranks per node")->check(CLI::PositiveNumber);
  app.add_option("--nodes", options.node_count, "Nodes on loopback ports");
  app.add_option("--seconds", options.seconds, "Duration of each case")->check(CLI::PositiveNumber);
  app.add_option("--peers", options.peers, "Comma-separated HOST:PORT of all nodes")->delimiter(',');
  app.add_option("--index", options.transport.node_id, "This node's index in --peers");
  app.add_option("--ca", options.transport.credentials.ca_file, "CA certificate");
  app.add_option("--certificate", options.transport.credentials.certificate_file, "Node certificate");
  app.add_option("--key", options.transport.credentials.key_file, "Node key");
  app.add_option("--bulk-streams", options.bulk_stream_count,
                 "Background transfers per host on the bulk lane");
  app.callback([&] { dfamin::run_benchmark(options); });
  CLI11_PARSE(app, argc, argv);
}
