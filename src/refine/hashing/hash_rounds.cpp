#include "refine/hashing/hash_rounds.h"

#include "refine/hash_coefficients.h"
#include "refine/hashing/digit_exchange.h"
#include "refine/hashing/digit_sums.h"
#include "refine/hashing/pass_gain.h"
#include "refine/rounds/mixed_exchange.h"
#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Fingerprints use the lower indexes of draw_hash_coefficient.
constexpr std::uint64_t kSeedIndex = std::uint64_t{1} << 30;
/// Gains fall from pass to pass. Below this one, the next pass costs more than the rounds that it saves.
constexpr std::uint64_t kMinGainPerState = 3;
/// The rounds that finish between the exchanges of estimate_pass_gain.
constexpr std::uint32_t kSpeculativeRoundCount = 2;
/// The write of a pass has this many rounds of the next one to become durable.
constexpr std::uint32_t kCommitDelay = 3;
static_assert(kCommitDelay > kSpeculativeRoundCount);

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

void append_digits(std::uint32_t* __restrict histories, TraceWord* __restrict words,
                   const DigitSum* __restrict sums, std::size_t count) {
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint32_t digit = compute_digit(histories[index], sums[index]);
    histories[index] = extend_history(histories[index], digit);
    words[index] = words[index] << kDigitBits | digit;
  }
}

/// An exchange waits for the slowest node even if it is empty. So the messages that conclude a pass are
/// piggybacked on the digits of the next pass, and a round takes one exchange in all.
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
        writer_(context.certificate_store, Retention::kScratch) {
    for (const EdgeIndex& edges : indexes) digit_sums_.emplace_back(shard_, edges, traces_.seed);
    context.input.for_each_label(shard_, [&](LocalIndex index, Label label) {
      histories_[index] = start_history(traces_.seed, label);
    });
  }

  IndexedBuffer<LocalIndex, std::uint64_t> run_passes() {
    context_.report_phase(Phase::kRounds);
    if (traces_.pass_count == 0) {
      append_digits(histories_.data(), words_.data(), Buffer<DigitSum>(histories_.size(), 0).data(),
                    histories_.size());
      count_round();
      finish_pass();
    } else {
      restore_passes();
    }
    if (context_.checkpoint.has_final_traces != 0) {
      extend_hashes();
      return std::move(hashes_);
    }
    while (evaluate_pass()) {
      run_rounds_until(kCommitDelay);
      commit_pass(/*may_start_round=*/true);
      finish_pass();
    }
    context_.checkpoint.has_final_traces = 1;
    commit_pass(/*may_start_round=*/false);
    return std::move(hashes_);
  }

 private:
  std::span<const TraceWord> get_words() const { return {words_.data(), hashes_.size()}; }

  void extend_hashes() { std::ranges::transform(hashes_, words_, hashes_.begin(), extend_trace_hash); }

  /// Adds the finished pass to `hashes_`, and returns whether another is profitable. May start the first
  /// three rounds of that one speculatively.
  bool evaluate_pass() {
    const std::uint32_t pass_count = round_count_ / kHashRoundsPerPass;
    // The first pass starts from a single block, of which no sample can be taken.
    if (pass_count == 1 || pass_count == kMaxHashPassCount) {
      extend_hashes();
      return pass_count == 1;
    }
    Buffer<SampledSubblock> sample = sample_subblocks(shard_, subscriptions_, hashes_, get_words());
    extend_hashes();
    const auto exchange_subblocks = [this](const Summary& summary, Outbox<SampledSubblock>& outbox) {
      return exchange_messages(summary, outbox, /*may_start_round=*/true);
    };
    return estimate_pass_gain(shard_, std::move(sample), exchange_subblocks) >=
           kMinGainPerState * shard_.shape.state_count;
  }

  /// Returns when `count` rounds of the current pass are finished. Requires that fewer are.
  void run_rounds_until(std::uint32_t count) {
    do {
      if (!target_digits_) start_round({});
      finish_round();
    } while (round_count_ % kHashRoundsPerPass != count % kHashRoundsPerPass);
  }

  void finish_pass() {
    run_rounds_until(kHashRoundsPerPass);
    start_write();
  }

  /// As exchange_mixed_records. In shared memory, an exchange is too cheap to be worth a speculative round.
  template <typename Record>
  std::vector<Summary> exchange_messages(const Summary& summary, Outbox<Record>& outbox,
                                         bool may_start_round) {
    if (!may_start_round || shard_.profile.shares_memory)
      return exchange_mixed_records(shard_, summary, outbox);
    finish_round();
    return start_round(summary, outbox);
  }

  /// Exchanges the last digits, and with them the arguments of exchange_mixed_records.
  std::vector<Summary> start_round(const Summary& summary, auto&... outboxes) {
    shard_.report_step({"hashing"});
    std::vector<Summary> summaries;
    target_digits_ = exchange_.exchange_digits(pack_last_digits(words_), [&](Outbox<std::byte>& digits) {
      summaries = exchange_mixed_records(shard_, summary, digits, outboxes...);
    });
    return summaries;
  }

  /// Computes the digits of the started round, if any.
  void finish_round() {
    if (!target_digits_) return;
    for (std::size_t index = 0; index < digit_sums_.size(); ++index) {
      digit_sums_[index].sum_digits(
          std::move((*target_digits_)[index]), [&](LocalIndex first, std::span<const DigitSum> sums) {
            append_digits(&histories_[first], &words_[first], sums.data(), sums.size());
          });
    }
    target_digits_.reset();
    count_round();
  }

  /// Rounds that may be speculative are not reported, because the reported round must not decrease.
  void count_round() {
    if (round_count_++ % kHashRoundsPerPass >= kSpeculativeRoundCount)
      context_.sink.report_progress({Phase::kRounds, round_count_});
  }

  /// Reads all saved passes at once. The last of them still needs evaluate_pass.
  void restore_passes() {
    round_count_ = traces_.pass_count * kHashRoundsPerPass;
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
  void commit_pass(bool may_start_round) {
    if (!pending_write_.valid()) return;
    pending_write_.get();
    Outbox<DatasetSegment> outbox(shard_.rank_count);
    outbox[0].append(writer_.take_segments());
    exchange_messages({}, outbox, may_start_round);
    const Buffer<DatasetSegment> segments = concatenate_messages(std::move(outbox));
    traces_.passes[traces_.pass_count++].assign(segments.begin(), segments.end());
    context_.commit_checkpoint();
  }

  const RefineContext& context_;
  const Shard& shard_;
  const Subscriptions& subscriptions_;
  TraceCertificate& traces_;
  DigitExchange exchange_;
  std::vector<DigitSums> digit_sums_;                ///< By index.
  std::uint32_t round_count_ = 0;                    ///< The finished rounds of all passes.
  std::optional<std::vector<Bytes>> target_digits_;  ///< Of a round that is started but not finished.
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

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
