// Usage: storage_benchmark [NODE_COUNT]. Every node writes segments, then reads and checks scattered pieces.
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <ctime>
#include <numeric>

#include "net/rpc.h"
#include "storage/protocol.h"
#include "storage/wide_copy.h"
#include "tests/storage/storage_cluster.h"

namespace dfamin::storage {
namespace {

constexpr std::size_t kPieceSize = 45'000;
constexpr std::size_t kPiecesPerSegment = 93;
constexpr std::size_t kSegmentsPerNode = 16;
constexpr std::size_t kBytesPerNode = kPieceSize * kPiecesPerSegment * kSegmentsPerNode;

class Benchmark {
 public:
  explicit Benchmark(unsigned node_count)
      : node_count_(node_count), cluster_(node_count), segments_(node_count * kSegmentsPerNode) {}

  void run_phases() {
    measure_phase("write", 0, &Benchmark::write_segments);
    measure_phase("read", 0, &Benchmark::read_pieces);
    if (needs_wide_copies(node_count_)) {
      measure_phase("wide copy", 0, &Benchmark::write_wide_copies);
      measure_phase("check of the wide copy", 0, &Benchmark::write_wide_copies);
    }
    measure_small_writes();
    const unsigned paused_count = (node_count_ + 9) / 10;
    for (NodeId node = 0; node < paused_count; ++node) cluster_.pause_node(node);
    measure_phase("read, 10% paused, undetected", paused_count, &Benchmark::read_pieces);
    for (NodeId node = 0; node < paused_count; ++node) cluster_.set_healthy(node, false);
    measure_phase("read, 10% unhealthy", paused_count, &Benchmark::read_pieces);
    measure_phase("write, 10% unhealthy", paused_count, &Benchmark::write_segments);
    for (NodeId node = 0; node < paused_count; ++node) cluster_.set_healthy(node, true);
    measure_phase("write, 10% paused, undetected", paused_count, &Benchmark::write_segments);
  }

 private:
  static double measure_seconds(Clock::time_point start_time) {
    return std::chrono::duration<double>(Clock::now() - start_time).count();
  }

  void write_segments(NodeId node) {
    const std::shared_ptr<JobStore> store = cluster_.open_store(node);
    std::vector<std::future<SegmentRef>> futures(kSegmentsPerNode);
    for (auto& future : futures) future = store->put_segment(content_, Retention::kInput);
    std::ranges::transform(futures, segments_.begin() + node * kSegmentsPerNode,
                           [](auto& future) { return future.get(); });
  }

  void write_wide_copies(NodeId node) {
    const std::set<NodeId> members = make_node_range(0, node_count_);
    WideCopyRequest request{{members.begin(), members.end()}, {members.begin(), members.end()}};
    for (const SegmentRef& segment : std::span(segments_).subspan(node * kSegmentsPerNode, kSegmentsPerNode))
      request.segments.push_back({kTestJobId, segment});
    for (WideCopyOutcome outcome = WideCopyOutcome::kIncomplete; outcome != WideCopyOutcome::kComplete;) {
      std::future<Bytes> reply = cluster_.get_transport(node).call_method(
          node, Lane::kBulk, kWriteWideCopies, encode_message(request), std::chrono::minutes(10));
      outcome = std::ranges::max(decode_message<WideCopyReply>(reply.get()).outcomes);
    }
  }

  void read_pieces(NodeId node) {
    std::vector<SegmentRange> ranges;
    for (std::size_t piece = node; piece < segments_.size() * kPiecesPerSegment; piece += node_count_) {
      ranges.push_back(
          {segments_[piece / kPiecesPerSegment], piece % kPiecesPerSegment * kPieceSize, kPieceSize});
    }
    const std::vector<SharedBytes> pieces = cluster_.open_store(node)->read_ranges(ranges);
    for (std::size_t index = 0; index < ranges.size(); ++index) {
      if (!std::ranges::equal(pieces[index].bytes,
                              ByteSpan(content_).subspan(ranges[index].offset, kPieceSize))) {
        throw CorruptDataError(fmt::format("piece {} differs from the written bytes", index));
      }
    }
  }

  std::vector<double> get_bytes_sent() {
    std::vector<double> bytes(node_count_);
    for (NodeId node = 0; node < node_count_; ++node)
      bytes[node] = cluster_.get_transport(node).get_total_traffic().bytes_sent;
    return bytes;
  }

  void measure_phase(std::string_view name, NodeId first_node, void (Benchmark::*run_node)(NodeId)) {
    std::vector<double> bytes = get_bytes_sent();
    const Clock::time_point start_time = Clock::now();
    const std::clock_t start_ticks = std::clock();
    std::vector<std::future<void>> tasks;
    for (NodeId node = first_node; node < node_count_; ++node)
      tasks.push_back(std::async(std::launch::async, run_node, this, node));
    for (std::future<void>& task : tasks) task.get();
    const double cpu_seconds = static_cast<double>(std::clock() - start_ticks) / CLOCKS_PER_SEC;
    std::ranges::transform(get_bytes_sent(), bytes, bytes.begin(), std::minus());
    const double mean_bytes = std::reduce(bytes.begin(), bytes.end()) / tasks.size();
    fmt::print("{:30} {:5.2f} s, {:.2f} CPU s a node, wire/payload {:.2f}, busiest/mean {:.2f}\n", name,
               measure_seconds(start_time), cpu_seconds / tasks.size(), mean_bytes / kBytesPerNode,
               std::ranges::max(bytes) / mean_bytes);
  }

  void measure_small_writes() {
    const std::shared_ptr<JobStore> store = cluster_.open_store(0);
    std::vector<double> milliseconds(200);
    for (double& latency : milliseconds) {
      const Clock::time_point start_time = Clock::now();
      store->put_segment(make_random_bytes(1'000, 1), Retention::kScratch).get();
      latency = 1e3 * measure_seconds(start_time);
    }
    std::ranges::sort(milliseconds);
    fmt::print("{:30} median {:.2f} ms, maximum {:.2f} ms\n", "write of 1,000 bytes", milliseconds[100],
               milliseconds.back());
  }

  const unsigned node_count_;
  const Bytes content_ = make_random_bytes(kPieceSize * kPiecesPerSegment, 1);
  StorageCluster cluster_;
  std::vector<SegmentRef> segments_;
};

}  // namespace
}  // namespace dfamin::storage

int main(int argument_count, char** arguments) {
  spdlog::set_level(spdlog::level::warn);
  dfamin::storage::Benchmark(argument_count > 1 ? std::stoul(arguments[1]) : 16).run_phases();
}
