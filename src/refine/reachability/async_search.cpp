#include "refine/reachability/async_search.h"

#include "refine/sort.h"

namespace dfamin {
namespace {

/// A rank with more undelivered targets stops expanding, and ends the asynchronous search.
constexpr std::size_t kMaxRankTargetCount = 512;
constexpr std::uint32_t kMaxDatagramsPerWave = 64;
/// A chain of datagrams ends after this many hops, and a wave continues it. So if the waves stall, the
/// network falls silent within about a second.
constexpr std::uint32_t kMaxHopCount = 512;

/// Local indexes follow.
struct DatagramHeader {
  std::uint32_t source_depth;
  std::uint32_t hop_count;
};

/// States follow. An idle rank sends nothing.
struct WaveHeader {
  std::uint32_t source_depth = 0;
  std::uint32_t is_last = 0;  ///< The last wave delivers no states.
};

Bytes encode_wave(WaveHeader header, std::span<const StateId> states) {
  ByteWriter writer;
  writer.write_value(header);
  if (header.is_last == 0) writer.write_bytes(std::as_bytes(states));
  return writer.take_bytes();
}

/// Appends to `states`.
WaveHeader decode_wave(ByteSpan message, Buffer<StateId>& states) {
  if (message.empty()) return {};
  ByteReader reader(message);
  const auto header = reader.read_value<WaveHeader>();
  while (!reader.get_remaining().empty()) states.push_back(reader.read_value<StateId>());
  return header;
}

// A wave without states proves termination: earlier waves delivered the targets of all datagrams in flight.
Bytes merge_waves(std::span<const Bytes> messages, bool is_last) {
  std::uint32_t source_depth = 0;
  Buffer<StateId> states;
  for (const Bytes& message : messages) {
    const WaveHeader header = decode_wave(message, states);
    source_depth = std::max(source_depth, header.source_depth);
    is_last |= header.is_last != 0;
  }
  sort_distinct_keys(states);
  is_last |= states.empty() || states.size() > kMaxNarrowTargetCount;
  return encode_wave({source_depth, is_last ? 1U : 0U}, states);
}

class AsyncSearch {
 public:
  explicit AsyncSearch(LocalSearch& search)
      : search_(search), shard_(search.shard), port_(shard_.communicator.get_datagram_port()) {
    port_.open_session([this](std::span<const Bytes> datagrams) { receive_datagrams(datagrams); });
  }
  ~AsyncSearch() { port_.close_session(); }
  AsyncSearch(const AsyncSearch&) = delete;
  AsyncSearch& operator=(const AsyncSearch&) = delete;

  /// Returns whether another wave follows.
  bool run_wave(absl::FunctionRef<bool()> should_stop) {
    datagram_allowance_ = kMaxDatagramsPerWave;
    advance_search(/*hop_count=*/0);
    // The handler appends to `targets` during both operations.
    Buffer<StateId>& targets = search_.remote_targets;
    const std::size_t sent_count = targets.size();
    const WaveHeader own_header{search_.state.max_depth, sent_count >= kMaxRankTargetCount ? 1U : 0U};
    const std::vector<Bytes> messages =
        shard_.communicator.gather_bytes(sent_count == 0 ? Bytes() : encode_wave(own_header, targets));
    const Bytes merged = shard_.communicator.broadcast_bytes(
        shard_.rank == 0 ? merge_waves(messages, should_stop()) : Bytes());

    Buffer<StateId> states;
    const WaveHeader header = decode_wave(merged, states);
    if (header.is_last != 0) return false;
    targets.resize(std::shift_left(targets.begin(), targets.end(), std::ptrdiff_t(sent_count)) -
                   targets.begin());
    for (const StateId state : states) {
      search_.known_states.insert_state(state);
      const StateLocation owner = shard_.placement.locate_state(state);
      if (owner.rank == shard_.rank) search_.state.visit_state(owner.index, header.source_depth + 1);
    }
    return true;
  }

 private:
  void receive_datagrams(std::span<const Bytes> datagrams) {
    std::uint32_t hop_count = 0;
    for (const Bytes& datagram : datagrams) {
      ByteReader reader(datagram);
      const auto header = reader.read_value<DatagramHeader>();
      hop_count = std::max(hop_count, header.hop_count);
      while (!reader.get_remaining().empty())
        search_.state.visit_state(reader.read_value<LocalIndex>(), header.source_depth + 1);
    }
    advance_search(hop_count);
  }

  void advance_search(std::uint32_t hop_count) {
    const std::size_t old_count = search_.remote_targets.size();
    search_.expand_frontier(kMaxRankTargetCount);
    if (hop_count < kMaxHopCount)
      send_targets(std::span(search_.remote_targets).subspan(old_count), hop_count + 1);
  }

  void send_targets(std::span<const StateId> targets, std::uint32_t hop_count) {
    owners_.clear();
    for (const StateId target : targets) owners_.push_back(shard_.placement.locate_state(target));
    std::ranges::sort(owners_, {}, &StateLocation::rank);
    for (const StateLocation* owner = owners_.begin(); owner != owners_.end() && datagram_allowance_ != 0;) {
      const Rank destination = owner->rank;
      ByteWriter writer;
      writer.write_value(DatagramHeader{search_.state.max_depth, hop_count});
      for (; owner != owners_.end() && owner->rank == destination; ++owner) writer.write_value(owner->index);
      port_.send_datagram(destination, writer.take_bytes());
      --datagram_allowance_;
    }
  }

  LocalSearch& search_;
  const Shard& shard_;
  DatagramPort& port_;
  std::uint32_t datagram_allowance_ = 0;
  Buffer<StateLocation> owners_;
};

}  // namespace

std::uint64_t search_asynchronously(LocalSearch& search, std::uint64_t max_wave_count,
                                    absl::FunctionRef<bool()> should_stop) {
  AsyncSearch async_search(search);
  std::uint64_t wave_count = 1;
  while (async_search.run_wave(should_stop) && wave_count < max_wave_count) ++wave_count;
  return wave_count;
}

}  // namespace dfamin
