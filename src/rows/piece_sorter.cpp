// Pieces pass through as long as they compress well. Otherwise the next rows are collected as a window, whose
// beginning is sorted as a trial. If that saves enough, the whole window is sorted.
#include "rows/piece_sorter.h"

#include <atomic>
#include <optional>

#include "automaton/part_layouts.h"
#include "base/ordered_pipeline.h"
#include "rows/row_codec.h"
#include "rows/row_digest.h"
#include "rows/row_order.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Smaller rows gain little: a permuted row needs 8 bytes for its state and one new target, and more in a
/// window that has a small share of all states.
constexpr std::size_t kMinSortedBytesPerRow = 24;
/// The compression is judged by the mean of this many pieces, or of fewer with this many rows.
constexpr std::size_t kJudgedRowCount = 1 << 15;
constexpr std::size_t kJudgedPieceCount = 8;
constexpr std::size_t kTrialsPerWindow = 4;
/// One sorted window makes a job that keeps its numbering copy the whole input. An unsorted one only takes
/// more storage. So a trial must pay for that copy too.
constexpr double kMinTrialGainRatio = 1.5;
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

  /// A PieceEncoder. It runs ahead of add_piece, which therefore accepts either outcome.
  void prepare_piece(const DenseRows& rows, PackedRows& packed, InputPiece& piece) const {
    if (needs_dense_rows_) {
      piece.rows = rows;
    } else {
      compress_piece(rows, packed, piece);
    }
  }

  void add_piece(InputPiece piece) {
    if (window_.row_count == 0) return pass_piece(std::move(piece));
    collect_piece(std::move(piece));
    if (!is_sorting_profitable_ && rows_.get_row_count() >= trial_size_) {
      is_sorting_profitable_ = run_trial();
      if (!is_sorting_profitable_) return abandon_window();
    }
    if (rows_.get_row_count() < window_.row_count) return;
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
    consume_(std::move(piece));
    passed_row_count_ += range.row_count;
    if (++passed_piece_count_ < kJudgedPieceCount && passed_row_count_ < kJudgedRowCount) return;
    passed_piece_count_ = passed_row_count_ = 0;
    if (std::exchange(excess_bytes_, 0) > 0 && range.get_end_state() >= next_trial_state_ &&
        part_.shape.state_count >= kMinSortedStateCount)
      open_window(range.get_end_state());
  }

  /// Divides the rest of the part into windows of equal size, and starts to collect the first.
  void open_window(StateNumber first_state) {
    const StateNumber remaining_count = part_.range.get_end_state() - first_state;
    if (remaining_count == 0) return close_window();
    const StateNumber size = (remaining_count - 1) / (remaining_count / (max_window_size_ + 1) + 1) + 1;
    const StateRange last_piece =
        get_aligned_range(part_, first_state + size - 1, get_chunk_bits(part_.shape));
    window_ = {first_state, last_piece.get_end_state() - first_state};
    // A larger trial than the job's own sample would sort inputs that the job then has to restore.
    trial_size_ =
        std::min<std::size_t>(window_.row_count / kTrialsPerWindow, part_.shape.state_count / kSampleSpacing);
    rows_.clear_rows();
    rows_.reserve_rows(size + (std::size_t{2} << get_chunk_bits(part_.shape)));
    pieces_.clear();
    needs_dense_rows_ = true;
  }

  void close_window() {
    needs_dense_rows_ = false;
    window_ = {};
    rows_ = RowSet(part_.shape.symbol_count);
  }

  void collect_piece(InputPiece piece) {
    const auto [first_state, row_count] = piece.range;
    if (piece.encoded.empty()) {
      rows_.append_rows(list_states(first_state, row_count), piece.rows);
    } else {
      rows_.append_rows(
          RowSetCodec(part_.shape).decode_piece({first_state, row_count, {.bytes = piece.encoded}}));
    }
    pieces_.push_back({piece.range, piece.checksum});
  }

  /// Returns whether sorting the collected rows is profitable.
  bool run_trial() const {
    RowSetCodec codec(part_.shape);
    const RowIndexes unsorted_rows = list_indexes(rows_.get_row_count());
    const RowIndexes sorted_rows = choose_splitters(rows_).order.sort_rows(rows_);
    const auto unsorted = codec.split_into_pieces(unsorted_rows);
    const auto sorted = codec.split_into_pieces(sorted_rows);
    const std::size_t spacing = std::min(kTrialPieceSpacing, sorted.size() / kJudgedPieceCount + 1);
    PackedSize unsorted_size;
    std::uint64_t sorted_patch_count = 0;
    for (std::size_t index = 0; index < sorted.size(); index += spacing) {
      unsorted_size.add_piece(codec.pack_piece(rows_, unsorted[index]).rows);
      sorted_patch_count += codec.pack_piece(rows_, sorted[index]).rows.patch_targets.size();
    }
    return is_sorting_profitable(unsorted_size, sorted_patch_count, kMinTrialGainRatio);
  }

  void abandon_window() {
    needs_dense_rows_ = false;
    OrderedPipeline<PackedRows, InputPiece> pipeline(thread_count_, consume_);
    for (InputPiece& piece : pieces_) {
      pipeline.submit_task([&](PackedRows& packed) {
        compress_piece(
            rows_.rows.copy_rows(piece.range.first_state - window_.first_state, piece.range.row_count),
            packed, piece);
        return std::move(piece);
      });
    }
    pipeline.drain_results();
    // Doubling the distance makes the number of failed trials logarithmic.
    next_trial_state_ =
        std::uint64_t{window_.get_end_state()} + (window_.first_state - part_.range.first_state);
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

  // Of the pieces that are not yet judged.
  std::size_t passed_piece_count_ = 0;
  std::size_t passed_row_count_ = 0;
  std::int64_t excess_bytes_ = 0;  ///< Over kMinSortedBytesPerRow.
  std::uint64_t next_trial_state_ = 0;
  std::size_t trial_size_ = 0;
  bool is_sorting_profitable_ = false;

  StateRange window_;  ///< Empty while pieces pass through.
  RowSet rows_{part_.shape.symbol_count};
  std::vector<InputPiece> pieces_;  ///< The ranges and checksums of `rows_`.
};

}  // namespace

void read_compressed_pieces(const Part& part, const ReadOptions& options, const PieceConsumer& consume) {
  PieceSorter sorter(part, options, consume);
  read_part(part, options, std::bind_front(&PieceSorter::prepare_piece, &sorter),
            std::bind_front(&PieceSorter::add_piece, &sorter));
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
