#include "refine/hashing/hash_rounds.h"

#include "refine/hashing/digit_exchange.h"
#include "refine/hashing/pass_gain.h"
#include "refine/weights.h"
#include "shard/shard_io.h"

namespace dfamin {
namespace {

/// Fingerprints use the lower indexes of draw_weight.
constexpr std::uint64_t kSeedIndex = std::uint64_t{1} << 30;
/// Gains fall from pass to pass. Below this one, the next pass costs more than the rounds that it saves.
constexpr std::uint64_t kMinGainPerState = 3;
/// The write of a pass has this many rounds of the next one to become durable.
constexpr std::uint32_t kCommitDelay = 3;

/// Returns the position of each local state.
IndexedBuffer<LocalIndex, Position> list_positions(const Shard& shard, std::span<const EdgeIndex> indexes) {
  IndexedBuffer<LocalIndex, Position> positions(shard.local_state_count);
  Position position{};
  for (const EdgeIndex& edges : indexes) {
    for (std::size_t offset = 0; offset < edges.get_position_count(); ++offset, ++position) {
      if (const StateId state = edges.get_state(offset); state != kNoState)
        positions[shard.placement.locate_state(state).index] = position;
    }
  }
  return positions;
}

class HashRounds {
 public:
  HashRounds(const RefineContext& context, std::span<const EdgeIndex> indexes,
             const Subscriptions& subscriptions)
      : context_(context),
        shard_(context.shard),
        subscriptions_(subscriptions),
        traces_(context.checkpoint.quotient.traces),
        positions_(list_positions(shard_, indexes)),
        exchange_(shard_, indexes, subscriptions, positions_, traces_.seed),
        histories_(shard_.chunks.size() << shard_.chunk_bits, 0),
        words_(histories_.size(), 0),
        hashes_(shard_.local_state_count, 0),
        writer_(shard_.store, Retention::kScratch) {
    context.input.for_each_label(shard_, [&](LocalIndex index, Label label) {
      histories_[positions_[index]] = start_history(traces_.seed, label);
    });
  }

  IndexedBuffer<LocalIndex, std::uint64_t> run_passes() {
    context_.report_phase(Phase::kRounds);
    const std::uint32_t saved_count = traces_.pass_count;
    std::uint32_t pass = 0;
    for (bool has_next = true; has_next; ++pass) {
      const Buffer<TraceWord> words = pass < saved_count ? restore_pass(pass) : compute_pass(pass);
      if (pass >= saved_count) start_write(words);
      has_next = pass + 1 < saved_count || is_next_pass_profitable(pass, words);
      std::ranges::transform(hashes_, words, hashes_.begin(), extend_trace_hash);
    }
    commit_pass();
    return std::move(hashes_);
  }

 private:
  /// The first pass starts from a single block, of which no sample can be taken.
  bool is_next_pass_profitable(std::uint32_t pass, std::span<const TraceWord> words) const {
    return pass + 1 < kMaxHashPassCount &&
           (pass == 0 || estimate_pass_gain(shard_, subscriptions_, hashes_, words) >=
                             kMinGainPerState * shard_.shape.state_count);
  }

  /// Returns the words by local index, as restore_pass does.
  Buffer<TraceWord> compute_pass(std::uint32_t pass) {
    for (std::uint32_t round = 0; round < kHashRoundsPerPass; ++round) {
      shard_.report_step({"hashing"});
      exchange_.sum_target_digits(words_, [&](Position first, std::span<const DigitSum> sums) {
        append_digits(&histories_[first], &words_[first], sums.data(), sums.size());
      });
      context_.sink.report_progress({Phase::kRounds, pass * kHashRoundsPerPass + round + 1});
      if (round + 1 == kCommitDelay) commit_pass();
    }
    Buffer<TraceWord> words(positions_.size());
    std::ranges::transform(positions_, words.begin(), [&](Position position) { return words_[position]; });
    return words;
  }

  static void append_digits(std::uint32_t* __restrict histories, TraceWord* __restrict words,
                            const DigitSum* __restrict sums, std::size_t count) {
    for (std::size_t position = 0; position < count; ++position) {
      const std::uint32_t digit = compute_digit(histories[position], sums[position]);
      histories[position] = extend_history(histories[position], digit);
      words[position] = words[position] << kDigitBits | digit;
    }
  }

  Buffer<TraceWord> restore_pass(std::uint32_t pass) {
    Buffer<TraceWord> words = read_column<TraceWord>(shard_, traces_.passes[pass]);
    for (LocalIndex index{}; index < words.size(); ++index) {
      words_[positions_[index]] = words[index];
      std::uint32_t& history = histories_[positions_[index]];
      for (std::uint32_t round = 0; round < kHashRoundsPerPass; ++round)
        history = extend_history(history, get_digit(words[index], round));
    }
    return words;
  }

  void start_write(std::span<const TraceWord> words) {
    append_column(shard_, std::as_bytes(words), sizeof(TraceWord), writer_);
    is_writing_ = true;
  }

  /// Waits for the last start_write, if any.
  void commit_pass() {
    if (!std::exchange(is_writing_, false)) return;
    collect_segments(shard_, writer_, traces_.passes[traces_.pass_count++]);
    context_.commit_checkpoint();
  }

  const RefineContext& context_;
  const Shard& shard_;
  const Subscriptions& subscriptions_;
  TraceCertificate& traces_;
  IndexedBuffer<LocalIndex, Position> positions_;
  DigitExchange exchange_;
  IndexedBuffer<Position, std::uint32_t> histories_;
  IndexedBuffer<Position, TraceWord> words_;         ///< The last kHashRoundsPerPass digits.
  IndexedBuffer<LocalIndex, std::uint64_t> hashes_;  ///< Of the finished passes.
  DatasetWriter writer_;
  bool is_writing_ = false;
};

}  // namespace

IndexedBuffer<LocalIndex, std::uint64_t> run_hash_rounds(const RefineContext& context,
                                                         std::span<const EdgeIndex> indexes,
                                                         const Subscriptions& subscriptions) {
  context.checkpoint.quotient.traces.seed = draw_weight(context.options, kSeedIndex);
  return HashRounds(context, indexes, subscriptions).run_passes();
}

}  // namespace dfamin
