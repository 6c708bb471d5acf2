#include "refine/hashing/hash_rounds.h"

#include "refine/hash_coefficients.h"
#include "refine/hashing/digit_exchange.h"
#include "refine/hashing/digit_sums.h"
#include "refine/hashing/pass_gain.h"
#include "shard/shard_io.h"

namespace dfamin {
namespace {

/// Fingerprints use the lower indexes of draw_hash_coefficient.
constexpr std::uint64_t kSeedIndex = std::uint64_t{1} << 30;
/// Gains fall from pass to pass. Below this one, the next pass costs more than the rounds that it saves.
constexpr std::uint64_t kMinGainPerState = 3;
/// The write of a pass has this many rounds of the next one to become durable.
constexpr std::uint32_t kCommitDelay = 3;

/// Returns the last digit of each of `words`, packed. Their number is a multiple of kDigitsPerByte.
Bytes pack_last_digits(std::span<const TraceWord> words) {
  Bytes digits(words.size() / kDigitsPerByte);
  const TraceWord* word = words.data();
  for (std::byte& byte : digits) {
    std::uint32_t bits = 0;
    for (unsigned shift = 0; shift < 8; shift += kDigitBits) bits |= (*word++ & kDigitMask) << shift;
    byte = static_cast<std::byte>(bits);
  }
  return digits;
}

class HashRounds {
 public:
  HashRounds(const RefineContext& context, std::span<const EdgeIndex> indexes,
             const Subscriptions& subscriptions)
      : context_(context),
        shard_(context.shard),
        subscriptions_(subscriptions),
        traces_(context.checkpoint.quotient.traces),
        exchange_(shard_, indexes),
        histories_(shard_.local_state_count),
        words_(count_digit_bytes(histories_.size()) * kDigitsPerByte, 0),
        hashes_(shard_.local_state_count, 0),
        writer_(shard_.store, Retention::kScratch) {
    for (const EdgeIndex& edges : indexes) digit_sums_.emplace_back(shard_, edges, traces_.seed);
    context.input.for_each_label(shard_, [&](LocalIndex index, Label label) {
      histories_[index] = start_history(traces_.seed, label);
    });
  }

  IndexedBuffer<LocalIndex, std::uint64_t> run_passes() {
    context_.report_phase(Phase::kRounds);
    restore_passes();
    for (std::uint32_t pass = traces_.pass_count; pass == 0 || finish_pass(pass - 1); ++pass) {
      compute_pass(pass);
      start_write();
    }
    commit_pass();
    return std::move(hashes_);
  }

 private:
  std::span<const TraceWord> get_words() const { return {words_.data(), hashes_.size()}; }

  void extend_hashes() { std::ranges::transform(hashes_, words_, hashes_.begin(), extend_trace_hash); }

  /// Returns whether another pass is profitable.
  bool finish_pass(std::uint32_t pass) {
    // The first pass starts from a single block, of which no sample can be taken.
    const bool has_next = pass + 1 < kMaxHashPassCount &&
                          (pass == 0 || estimate_pass_gain(shard_, subscriptions_, hashes_, get_words()) >=
                                            kMinGainPerState * shard_.shape.state_count);
    extend_hashes();
    return has_next;
  }

  void compute_pass(std::uint32_t pass) {
    for (std::uint32_t round = 0; round < kHashRoundsPerPass; ++round) {
      shard_.report_step({"hashing"});
      if (pass + round == 0) {
        append_digits(histories_.data(), words_.data(), Buffer<DigitSum>(histories_.size(), 0).data(),
                      histories_.size());
      } else {
        compute_round();
      }
      context_.sink.report_progress({Phase::kRounds, pass * kHashRoundsPerPass + round + 1});
      if (round + 1 == kCommitDelay) commit_pass();
    }
  }

  void compute_round() {
    const std::vector<Bytes> target_digits = exchange_.exchange_digits(pack_last_digits(words_));
    for (std::size_t index = 0; index < digit_sums_.size(); ++index) {
      digit_sums_[index].sum_digits(
          target_digits[index], [&](LocalIndex first, std::span<const DigitSum> sums) {
            append_digits(&histories_[first], &words_[first], sums.data(), sums.size());
          });
    }
  }

  static void append_digits(std::uint32_t* __restrict histories, TraceWord* __restrict words,
                            const DigitSum* __restrict sums, std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      const std::uint32_t digit = compute_digit(histories[index], sums[index]);
      histories[index] = extend_history(histories[index], digit);
      words[index] = words[index] << kDigitBits | digit;
    }
  }

  /// Reads all saved passes at once. The last of them still needs finish_pass.
  void restore_passes() {
    if (traces_.pass_count == 0) return;
    std::vector<const Dataset*> datasets;
    for (const Dataset& dataset : std::span(traces_.passes).first(traces_.pass_count))
      datasets.push_back(&dataset);
    std::vector<Bytes> columns = read_columns(shard_, datasets, sizeof(TraceWord));
    for (std::uint32_t pass = 0; pass < columns.size(); ++pass) {
      if (pass > 0) extend_hashes();
      std::ranges::copy(std::move(columns[pass]).reinterpret_as<TraceWord>(), words_.begin());
      for (std::uint32_t round = 0; round < kHashRoundsPerPass; ++round) {
        std::ranges::transform(histories_, words_, histories_.begin(),
                               [round](std::uint32_t history, TraceWord word) {
                                 return extend_history(history, get_digit(word, round));
                               });
      }
    }
  }

  /// Handing the segments to remote storage takes as long as several rounds.
  void start_write() {
    pending_write_ = std::async(shard_.store.is_remote() ? std::launch::async : std::launch::deferred,
                                [this, records = Bytes(std::as_bytes(get_words()))] {
                                  append_column(shard_, records, sizeof(TraceWord), writer_);
                                });
  }

  /// Waits for the last start_write, if any.
  void commit_pass() {
    if (!pending_write_.valid()) return;
    pending_write_.get();
    collect_segments(shard_, writer_, traces_.passes[traces_.pass_count++]);
    context_.commit_checkpoint();
  }

  const RefineContext& context_;
  const Shard& shard_;
  const Subscriptions& subscriptions_;
  TraceCertificate& traces_;
  DigitExchange exchange_;
  std::vector<DigitSums> digit_sums_;  ///< By index.
  IndexedBuffer<LocalIndex, std::uint32_t> histories_;
  IndexedBuffer<LocalIndex, TraceWord> words_;       ///< The last kHashRoundsPerPass digits. Padded.
  IndexedBuffer<LocalIndex, std::uint64_t> hashes_;  ///< Of the finished passes.
  DatasetWriter writer_;
  std::future<void> pending_write_;  ///< Last, because its destructor waits for the use of `writer_`.
};

}  // namespace

IndexedBuffer<LocalIndex, std::uint64_t> run_hash_rounds(const RefineContext& context,
                                                         std::span<const EdgeIndex> indexes,
                                                         const Subscriptions& subscriptions) {
  context.checkpoint.quotient.traces.seed = draw_hash_coefficient(context.options, kSeedIndex);
  return HashRounds(context, indexes, subscriptions).run_passes();
}

}  // namespace dfamin
