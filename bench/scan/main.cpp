// Compares a scan of a .dfz file, which needs a label table and no byte classes, with one of its raw table.
// Usage: scan-benchmark AUTOMATON.dfz
#include <dfamin/compact.h>
#include <dfamin/parts.h>
#include <fmt/core.h>

#include <ctime>
#include <random>

namespace {

constexpr std::size_t kPacketSize = 1500;
constexpr std::size_t kPacketCount = 10'000;
constexpr int kRepeatCount = 3;

/// Each byte follows the tree of a breadth-first search with `tree_share`, as text does where it resembles a
/// rule, and is otherwise uniform.
std::vector<std::byte> generate_packets(const dfamin::Table& table, double tree_share) {
  const std::uint32_t symbol_count = std::min(table.shape.symbol_count, 256U);
  std::vector<std::vector<std::uint8_t>> tree_symbols(table.shape.state_count);
  std::vector<bool> is_visited(table.shape.state_count);
  std::vector<std::uint32_t> queue = {table.shape.start_state};
  is_visited[queue[0]] = true;
  for (std::size_t index = 0; index < queue.size(); ++index) {
    for (std::uint32_t symbol = 0; symbol < symbol_count; ++symbol) {
      const std::uint32_t target = table.get_target(queue[index], symbol);
      if (is_visited[target]) continue;
      is_visited[target] = true;
      tree_symbols[queue[index]].push_back(symbol);
      queue.push_back(target);
    }
  }
  std::mt19937 random(1);
  std::vector<std::byte> packets;
  for (std::uint32_t state = 0; packets.size() < kPacketSize * kPacketCount;) {
    if (packets.size() % kPacketSize == 0) state = table.shape.start_state;
    const std::vector<std::uint8_t>& symbols = tree_symbols[state];
    const bool follows_tree = !symbols.empty() && std::bernoulli_distribution(tree_share)(random);
    const std::uint32_t symbol = follows_tree ? symbols[random() % symbols.size()] : random() % symbol_count;
    packets.push_back(static_cast<std::byte>(symbol));
    state = table.get_target(state, symbol);
  }
  return packets;
}

/// Returns the least processor nanoseconds a byte, and the number of matches.
std::pair<double, std::size_t> time_scan(std::span<const std::byte> packets, const auto& count_matches) {
  double min_seconds = HUGE_VAL;
  std::size_t match_count = 0;
  for (int repeat = 0; repeat < kRepeatCount; ++repeat) {
    const std::clock_t start_time = std::clock();
    match_count = 0;
    for (std::size_t offset = 0; offset < packets.size(); offset += kPacketSize)
      match_count += count_matches(packets.subspan(offset, kPacketSize));
    min_seconds = std::min(min_seconds, static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC);
  }
  return {1e9 * min_seconds / static_cast<double>(packets.size()), match_count};
}

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count != 2) throw std::invalid_argument("usage: scan-benchmark AUTOMATON.dfz");
  const dfamin::Table table = dfamin::read_table_files({arguments[1]});
  const dfamin::CompactAutomaton automaton({arguments[1]}, {.are_symbols_bytes = true});
  dfamin::CompactScanner scanner(automaton);
  fmt::print("{:.1f} bytes a state",
             static_cast<double>(std::filesystem::file_size(arguments[1])) / table.shape.state_count);
  for (const double tree_share : {0.0, 0.5, 0.9}) {
    const std::vector<std::byte> packets = generate_packets(table, tree_share);
    const auto [raw_time, raw_count] = time_scan(packets, [&](std::span<const std::byte> packet) {
      std::size_t count = 0;
      for (std::uint32_t state = table.shape.start_state; const std::byte byte : packet) {
        state = table.get_target(state, std::to_integer<std::uint32_t>(byte));
        count += table.labels[state] != 0 ? 1 : 0;
      }
      return count;
    });
    const auto [compact_time, compact_count] = time_scan(packets, [&](std::span<const std::byte> packet) {
      std::size_t count = 0;
      scanner.scan_payload(automaton.get_start_state(), packet, [&](std::size_t, auto) { ++count; });
      return count;
    });
    if (compact_count != raw_count) throw std::logic_error("the two scans disagree");
    fmt::print("; tree share {}: raw {:.1f} ns, compact {:.1f} ns", tree_share, raw_time, compact_time);
  }
  fmt::print("\n");
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
