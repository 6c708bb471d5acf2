// Pieces pass through as long as they compress well. Otherwise the next rows are collected as a window, whose
// beginning is sorted as a trial. If that saves enough, the whole window is sorted.
#include "rows/piece_sorter.h"

#include <atomic>
#include <mutex>
#include <numeric>
#include <optional>

#include "automaton/part_layouts.h"
#include "base/ordered_pipeline.h"
#include "base/sort.h"
#include "rows/row_codec.h"
#include "rows/row_digest.h"
#include "rows/row_order.h"
#include "rows/sorting_gain.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Smaller rows gain little: a permuted row needs 8 bytes for its state and one new target, and more in a
/// window that has a small share of all states.
constexpr std::size_t kMinSortedBytesPerRow = 24;
/// The compression is evaluated by the mean of this many pieces, or of fewer with this many rows.
constexpr std::size_t kSampledRowCount = 1 << 15;
constexpr std::size_t kSampledPieceCount = 8;
constexpr std::size_t kTrialsPerWindow = 4;
/// One sorted window makes a job that keeps its numbering copy the whole input. An unsorted one only takes
/// more storage. The job extrapolates the gain of its sample, so this gain of a trial almost always suffices.
constexpr double kMinTrialGain = 6.75;
/// A trial is omitted if fewer of its transitions are expected to be repeated.
constexpr double kMinTrialRepetition = 1.0 / 16;
/// A first, small trial ends the attempt unless it saves one in kMinSavingDivisor patches.
constexpr std::size_t kFirstTrialPieceCount = 6;
constexpr std::uint64_t kMinSavingDivisor = 32;
/// A trial packs one in this many pieces.
constexpr std::size_t kTrialPieceSpacing = 8;
/// A bucket is one thread's task, and fits the cache better than a window.
constexpr std::size_t kTransitionsPerBucket = 1 << 22;
constexpr std::size_t kSampledTransitionCount = 1 << 20;

void compress_piece(const DenseRows& rows, PackedRows& packed, InputPiece& piece) {
  pack_rows(rows, packed);
  piece.patch_count = packed.patch_targets.size();
  piece.encoded = encode_rows(packed, /*compress=*/true);
}

/// Returns the share of the transitions that repeat the target of an earlier row on the same symbol,
/// estimated from those into a sample of the states.
double measure_repetition(const DenseRows& rows) {
  constexpr std::uint32_t kTargetSpacing = 32;
  constexpr unsigned kSymbolBits = 16;
  Buffer<std::uint64_t> transitions;
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    for (std::uint32_t symbol = 0; const StateId target : rows.get_row(row)) {
      if (mix_bits(target) % kTargetSpacing == 0)
        transitions.push_back(std::uint64_t{target} << kSymbolBits | symbol);
      ++symbol;
    }
  }
  const std::size_t sample_size = transitions.size();
  sort_distinct_keys(transitions);
  return static_cast<double>(kTargetSpacing * (sample_size - transitions.size())) /
         static_cast<double>(rows.targets.size());
}

Splitters choose_splitters(const RowSet& set) {
  const std::size_t transition_count = set.rows.targets.size();
  const std::size_t spacing = transition_count / kSampledTransitionCount + 1;
  RowSet sample(set.rows.symbol_count);
  for (std::size_t first = 0; first + spacing <= set.get_row_count(); first += spacing)
    sample.append_row(set, first + mix_bits(first) % spacing);
  return Splitters::divide_sample(RowOrder::fit_sample(sample.rows), sample,
                                  transition_count / kTransitionsPerBucket + 1);
}

class PieceSorter {
 public:
  PieceSorter(const Part& part, const ReadOptions& options, const PieceConsumer& consume)
      : part_(part),
        thread_count_(options.thread_count),
        max_window_size_(options.sort_memory_bytes / ((part.shape.symbol_count + 3) * sizeof(StateId))),
        consume_(consume) {}

  /// A PieceEncoder. It runs ahead of add_piece, which therefore accepts each outcome: `encoded`, `rows`, or
  /// neither if the rows are in the window already.
  void prepare_piece(const DenseRows& rows, PackedRows& packed, InputPiece& piece) {
    if (is_in_sorted_window(piece.range)) {
      copy_to_window(piece.range, rows);
    } else if (needs_dense_rows_) {
      piece.rows = rows;
    } else {
      compress_piece(rows, packed, piece);
    }
  }

  void add_piece(InputPiece piece) {
    if (window_.row_count == 0) return pass_piece(std::move(piece));
    const StateNumber end_state = piece.range.get_end_state();
    collect_piece(std::move(piece));
    if (!is_sorting_profitable_ && rows_.get_row_count() >= trial_size_) {
      const auto [unsorted, sorted_patch_count] = run_trial();
      const bool saves_patches =
          sorted_patch_count <= unsorted.patch_count - unsorted.patch_count / kMinSavingDivisor;
      const std::size_t full_size = get_trial_size(window_.row_count);
      is_sorting_profitable_ = estimate_sorting_gain(unsorted, sorted_patch_count) >= kMinTrialGain;
      if (!is_sorting_profitable_ && (!saves_patches || rows_.get_row_count() >= full_size))
        return abandon_window();
      trial_size_ = full_size;
      // Until now the pieces were compressed, because most first trials fail.
      needs_dense_rows_ = true;
      if (is_sorting_profitable_) share_window();
    }
    if (end_state < window_.get_end_state()) return;
    sort_window();
    open_window(window_.get_end_state());
  }

 private:
  void pass_piece(InputPiece piece) {
    if (PackedRows packed; piece.encoded.empty())
      compress_piece(std::exchange(piece.rows, {}), packed, piece);
    const StateRange range = piece.range;
    excess_bytes_ +=
        std::ssize(piece.encoded) - static_cast<std::int64_t>(kMinSortedBytesPerRow * range.row_count);
    passed_row_count_ += range.row_count;
    bool starts_trial = false;
    if (++passed_piece_count_ == kSampledPieceCount || passed_row_count_ >= kSampledRowCount) {
      passed_piece_count_ = passed_row_count_ = 0;
      starts_trial = std::exchange(excess_bytes_, 0) > 0 && range.get_end_state() >= next_trial_state_ &&
                     part_.shape.state_count >= kMinSortedStateCount;
    }
    if (starts_trial && !may_pass_trial(piece)) {
      starts_trial = false;
      postpone_trial(range.first_state, range.get_end_state());
    }
    consume_(std::move(piece));
    if (starts_trial) open_window(range.get_end_state());
  }

  /// Among k times as many rows, at most about k times the share of the transitions is repeated.
  bool may_pass_trial(const InputPiece& piece) const {
    const auto [first_state, row_count] = piece.range;
    RowSetCodec codec = RowSetCodec::make_trusting(part_.shape);
    const double share =
        measure_repetition(codec.unpack_piece({first_state, row_count, {.bytes = piece.encoded}}).rows);
    return share * static_cast<double>(get_trial_size(max_window_size_)) >=
           kMinTrialRepetition * static_cast<double>(row_count);
  }

  /// A larger trial than the job's own sample would sort inputs that the job then has to restore.
  std::size_t get_trial_size(std::size_t window_size) const {
    return std::min<std::size_t>(window_size / kTrialsPerWindow, part_.shape.state_count / kSampleSpacing);
  }

  /// Follows a failure on the given states. The growing distance makes the number of failures logarithmic.
  void postpone_trial(StateNumber first_state, StateNumber end_state) {
    next_trial_state_ = end_state + 2 * (first_state - part_.range.first_state);
  }

  /// Divides the rest of the part into windows of equal size, and starts to collect the first.
  void open_window(StateNumber first_state) {
    const StateNumber remaining_count = part_.range.get_end_state() - first_state;
    if (remaining_count == 0) return close_window();
    const StateNumber size = (remaining_count - 1) / (remaining_count / (max_window_size_ + 1) + 1) + 1;
    const StateRange last_piece =
        get_aligned_range(part_, first_state + size - 1, get_chunk_bits(part_.shape));
    window_ = {first_state, last_piece.get_end_state() - first_state};
    trial_size_ =
        std::min(get_trial_size(window_.row_count), kFirstTrialPieceCount << get_chunk_bits(part_.shape));
    rows_.clear_rows();
    rows_.reserve_rows(size + (std::size_t{2} << get_chunk_bits(part_.shape)));
    pieces_.clear();
    if (is_sorting_profitable_) share_window();
  }

  /// Lets prepare_piece fill the rest of the window. Nothing resizes `rows_` until it has all pieces.
  void share_window() {
    resize_window(window_.row_count);
    for (InputPiece& piece : pieces_) piece.encoded = {};
    const std::scoped_lock lock(mutex_);
    sorted_window_ = window_;
  }

  bool is_in_sorted_window(StateRange range) {
    const std::scoped_lock lock(mutex_);
    return sorted_window_.contains_state(range.first_state);
  }

  void resize_window(std::size_t row_count) {
    rows_.states.resize(row_count);
    rows_.rows.resize_rows(row_count, part_.shape.symbol_count);
  }

  void copy_to_window(StateRange range, const DenseRows& rows) {
    const std::size_t first_row = range.first_state - window_.first_state;
    std::iota(&rows_.states[first_row], &rows_.states[first_row] + range.row_count, to_id(range.first_state));
    std::ranges::copy(rows.labels, &rows_.rows.labels[first_row]);
    std::ranges::copy(rows.targets, rows_.rows.get_row(first_row).data());
  }

  void close_window() {
    needs_dense_rows_ = false;
    window_ = {};
    rows_ = RowSet(part_.shape.symbol_count);
  }

  void collect_piece(InputPiece piece) {
    const auto [first_state, row_count] = piece.range;
    if (!is_sorting_profitable_) resize_window(rows_.get_row_count() + row_count);
    if (!piece.encoded.empty()) {
      RowSetCodec codec(part_.shape);
      copy_to_window(piece.range,
                     codec.unpack_piece({first_state, row_count, {.bytes = piece.encoded}}).rows);
    } else if (piece.rows.get_row_count() != 0) {
      copy_to_window(piece.range, std::exchange(piece.rows, {}));
    }
    if (is_sorting_profitable_) piece.encoded = {};
    pieces_.push_back(std::move(piece));
  }

  /// Returns the size of some of the collected rows, and their patches after sorting.
  std::pair<PackedSize, std::uint64_t> run_trial() const {
    RowSetCodec codec(part_.shape);
    const RowIndexes unsorted_rows = list_indexes(rows_.get_row_count());
    const RowIndexes sorted_rows = choose_splitters(rows_).order.sort_rows(rows_);
    const auto unsorted = codec.split_into_pieces(unsorted_rows);
    const auto sorted = codec.split_into_pieces(sorted_rows);
    const std::size_t spacing = std::min(kTrialPieceSpacing, sorted.size() / kSampledPieceCount + 1);
    PackedSize unsorted_size;
    std::uint64_t sorted_patch_count = 0;
    for (std::size_t index = 0; index < sorted.size(); index += spacing) {
      unsorted_size.add_piece(codec.pack_piece(rows_, unsorted[index]).rows);
      sorted_patch_count += codec.pack_piece(rows_, sorted[index]).rows.patch_targets.size();
    }
    return {unsorted_size, sorted_patch_count};
  }

  void abandon_window() {
    needs_dense_rows_ = false;
    OrderedPipeline<PackedRows, InputPiece> pipeline(thread_count_, consume_);
    for (InputPiece& piece : pieces_) {
      pipeline.submit_task([&](PackedRows& packed) {
        if (!piece.encoded.empty()) return std::move(piece);
        compress_piece(
            rows_.rows.copy_rows(piece.range.first_state - window_.first_state, piece.range.row_count),
            packed, piece);
        return std::move(piece);
      });
    }
    pipeline.drain_results();
    postpone_trial(window_.first_state, window_.get_end_state());
    close_window();
  }

  void sort_window() {
    StateNumber position = window_.first_state;
    std::uint64_t remaining_checksum = 0;
    for (const InputPiece& piece : pieces_) remaining_checksum += piece.checksum;
    const auto consume_bucket = [&](std::vector<InputPiece> pieces) {
      for (InputPiece& piece : pieces) {
        piece.range.first_state = std::exchange(position, position + piece.range.row_count);
        // The checksums add up to that of the file's records, so the receiver detects an error of this sort.
        if (position == window_.get_end_state()) piece.checksum = remaining_checksum;
        remaining_checksum -= piece.checksum;
        consume_(std::move(piece));
      }
    };
    const Splitters splitters = choose_splitters(rows_);
    const std::vector<RowIndexes> buckets = splitters.assign_buckets(rows_);
    OrderedPipeline<std::optional<RowSetCodec>, std::vector<InputPiece>> pipeline(thread_count_,
                                                                                  consume_bucket);
    for (const RowIndexes& bucket : buckets) {
      pipeline.submit_task([&](std::optional<RowSetCodec>& codec) {
        return encode_bucket(codec ? *codec : codec.emplace(part_.shape),
                             splitters.order.sort_rows(rows_, bucket));
      });
    }
    pipeline.drain_results();
  }

  std::vector<InputPiece> encode_bucket(RowSetCodec& codec, const RowIndexes& sorted_rows) const {
    std::vector<InputPiece> pieces;
    for (const std::span<const std::uint32_t> rows : codec.split_into_pieces(sorted_rows)) {
      InputPiece& piece = pieces.emplace_back(InputPiece{{0, rows.size()}});
      const PackedRowSet& packed = codec.pack_piece(rows_, rows);
      piece.checksum = checksum_packed_rows(packed.states, packed.rows);
      piece.patch_count = packed.rows.patch_targets.size();
      piece.encoded = encode_permuted_piece(packed, /*compress=*/true);
    }
    return pieces;
  }

  const Part& part_;
  const unsigned thread_count_;
  const std::size_t max_window_size_;
  const PieceConsumer& consume_;
  std::atomic<bool> needs_dense_rows_ = false;

  // Of the pieces that are not yet evaluated.
  std::size_t passed_piece_count_ = 0;
  std::size_t passed_row_count_ = 0;
  std::int64_t excess_bytes_ = 0;  ///< Over kMinSortedBytesPerRow.
  std::uint64_t next_trial_state_ = 0;
  std::size_t trial_size_ = 0;
  bool is_sorting_profitable_ = false;

  StateRange window_;  ///< Empty while pieces pass through.
  RowSet rows_{part_.shape.symbol_count};
  /// The ranges and checksums of `rows_`. Until sorting is profitable, those that were encoded stay so.
  std::vector<InputPiece> pieces_;

  std::mutex mutex_;
  StateRange sorted_window_;  ///< The last window that prepare_piece may fill. Guarded by `mutex_`.
};

}  // namespace

void read_compressed_pieces(const Part& part, const ReadOptions& options, const PieceConsumer& consume) {
  PieceSorter sorter(part, options, consume);
  read_part(part, options, std::bind_front(&PieceSorter::prepare_piece, &sorter),
            std::bind_front(&PieceSorter::add_piece, &sorter));
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
