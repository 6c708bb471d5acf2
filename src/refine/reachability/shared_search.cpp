#include "refine/reachability/shared_search.h"

#include <atomic>

#include "refine/bitmap.h"
#include "refine/reachability/search_monitor.h"

namespace dfamin {
namespace {

/// A rank expands this fraction of its share of the states in a step.
constexpr StateId kStepsPerShare = 16;
constexpr std::size_t kRowPrefetchDistance = 8;

struct QueueEntry {
  StateLocation location;
  std::uint32_t depth;
};

/// What the other ranks access of one rank.
struct RankMemory {
  const Shard* shard;
  const ForwardEdges* edges;
  std::uint32_t* depths;
  std::uint64_t* visited_words;  ///< By state. Only that of rank 0 is used.
};

bool is_visited(std::uint64_t* visited_words, StateId state) {
  std::uint64_t& word = visited_words[state / Bitmap::kWordBits];
  return (std::atomic_ref(word).load(std::memory_order_relaxed) >> (state % Bitmap::kWordBits) & 1) != 0;
}

class SharedSearch {
 public:
  SharedSearch(const RefineContext& context, const ForwardEdges& edges, std::span<std::uint32_t> depths,
               bool is_resumed)
      : shard_(context.shard),
        step_size_(std::min(shard_.shape.state_count / shard_.rank_count / kStepsPerShare + 1,
                            context.options.batch_record_count)),
        monitor_(context, depths, is_resumed),
        is_visited_(shard_.rank == 0 ? shard_.shape.state_count : 0),
        own_memory_{&shard_, &edges, depths.data(), &is_visited_.get_word(0)},
        outbox_(shard_.rank_count) {
    access_ranks([&] {
      for (LocalIndex index{}; index < depths.size(); ++index) {
        if (depths[index] != kUnvisitedDepth) visit_state(shard_.get_state(index), depths[index]);
      }
    });
  }

  /// Returns whether the search goes on.
  bool run_step() {
    access_ranks([&] { expand_states(); });
    const Summary summary = monitor_.make_summary(visited_count_, head_ < queue_.size());
    deal_out_states();
    const Delivery<QueueEntry> delivery =
        exchange_records(shard_.communicator, outbox_, {.summary = summary});
    for (const Buffer<QueueEntry>& message : delivery.messages) queue_.append(message);
    return monitor_.finish_step(delivery.summaries);
  }

 private:
  void access_ranks(absl::FunctionRef<void()> access) {
    shard_.communicator.visit_shared_memory(
        std::as_bytes(std::span(&own_memory_, 1)), [&](std::span<const ByteSpan> memory) {
          ranks_.clear();
          for (const ByteSpan bytes : memory)
            ranks_.push_back(*reinterpret_cast<const RankMemory*>(bytes.data()));
          access();
        });
  }

  void visit_state(StateId state, std::uint32_t depth) {
    const std::uint64_t mask = std::uint64_t{1} << (state % Bitmap::kWordBits);
    std::atomic_ref word(ranks_[0].visited_words[state / Bitmap::kWordBits]);
    if ((word.fetch_or(mask, std::memory_order_relaxed) & mask) != 0) return;
    queue_.push_back({shard_.placement.locate_state(state), depth});
    ++visited_count_;
  }

  std::span<const StateId> get_targets(StateLocation location) const {
    const RankMemory& owner = ranks_[location.rank];
    return owner.edges->get_targets(location.index, [&](LocalIndex index) {
      return is_visited(ranks_[0].visited_words, owner.shard->get_state(index));
    });
  }

  void expand_states() {
    const std::size_t old_size = queue_.size();
    for (const std::size_t end = head_ + step_size_; head_ < std::min(end, queue_.size()); ++head_) {
      if (head_ + 2 * kRowPrefetchDistance < queue_.size()) {
        const StateLocation later = queue_[head_ + 2 * kRowPrefetchDistance].location;
        ranks_[later.rank].edges->prefetch_row(later.index);
        const StateLocation sooner = queue_[head_ + kRowPrefetchDistance].location;
        ranks_[sooner.rank].edges->prefetch_targets(sooner.index);
      }
      const QueueEntry entry = queue_[head_];
      for (const StateId target : select_unvisited_states(get_targets(entry.location))) {
        visit_state(target, entry.depth + 1);
      }
    }
    // Within the loop, each atomic operation would wait for the cache miss of such a store.
    for (const auto [location, depth] : std::span(queue_).subspan(old_size)) {
      ranks_[location.rank].depths[location.index] = depth;
    }
  }

  /// Has no unpredictable branch. The result is valid until the next call.
  std::span<const StateId> select_unvisited_states(std::span<const StateId> states) {
    std::uint64_t* words = ranks_[0].visited_words;
    StateId* end = unvisited_states_.data();
    for (const StateId state : states) {
      *end = state;
      end += static_cast<std::size_t>(!is_visited(words, state));
    }
    return {unvisited_states_.data(), end};
  }

  /// Moves the front of the queue to `outbox_`, in equal slices.
  void deal_out_states() {
    const std::size_t count = std::min<std::size_t>(queue_.size() - head_, 2 * step_size_);
    for (Rank slice = 0; slice < shard_.rank_count; ++slice) {
      // A single state is in the last slice, and stays on this rank.
      const std::size_t size = (count + slice) / shard_.rank_count;
      outbox_[(shard_.rank + slice + 1) % shard_.rank_count].append(std::span(queue_).subspan(head_, size));
      head_ += size;
    }
    if (2 * head_ < queue_.size()) return;
    queue_.resize(std::shift_left(queue_.begin(), queue_.end(), std::ptrdiff_t(std::exchange(head_, 0))) -
                  queue_.begin());
  }

  const Shard& shard_;
  std::size_t step_size_;
  SearchMonitor monitor_;

  Bitmap is_visited_;
  RankMemory own_memory_;
  Buffer<RankMemory> ranks_;  ///< Valid within access_ranks.
  Buffer<QueueEntry> queue_;
  std::size_t head_ = 0;
  StateId visited_count_ = 0;  ///< By this rank.
  Outbox<QueueEntry> outbox_;
  std::array<StateId, kMaxSymbolCount> unvisited_states_{};
};

}  // namespace

void search_shared_memory(const RefineContext& context, const ForwardEdges& edges,
                          std::span<std::uint32_t> depths, bool is_resumed) {
  SharedSearch search(context, edges, depths, is_resumed);
  while (search.run_step()) {
  }
}

}  // namespace dfamin
