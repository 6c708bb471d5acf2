// If the records are sorted by source and have no duplicates, those of each chunk are at a known offset, and
// one pass suffices. The reader assumes so until a chunk turns out to be incomplete or records remain. It
// then partitions the whole file by source, checks all rows again, and emits the pieces that are still
// outstanding.
#include <fmt/core.h>

#include "base/ordered_pipeline.h"
#include "rows/edge_partition.h"
#include "rows/layout_readers.h"
#include "rows/ordered_rows.h"
#include "rows/row_digest.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::size_t kPartitionBatchRecordCount = 256 << 10;

[[noreturn]] void reject_record(const Part& part, const BasicEdgeRecord<StateNumber>& record) {
  if (record.source - part.range.first_state >= part.range.row_count) {
    reject_state(part, record.source,
                 fmt::format("source is outside the part, which has first_state {} and row_count {}",
                             part.range.first_state, part.range.row_count));
  }
  if (record.symbol >= part.shape.symbol_count) {
    reject_state(part, record.source,
                 fmt::format("symbol is {}, expected less than symbol_count {}", record.symbol,
                             part.shape.symbol_count));
  }
  reject_target(part, record.source, record.symbol, record.target);
}

[[noreturn]] void reject_conflict(const Part& part, EdgeRecord record, StateId other_target) {
  reject_state(part, record.source,
               fmt::format("conflicting transitions on symbol {}, to {} and to {}", record.symbol,
                           other_target, StateId{record.target}));
}

template <typename Id>
void validate_records(const Part& part, std::span<const BasicEdgeRecord<Id>> records) {
  for (const BasicEdgeRecord<Id>& record : records) {
    if (record.source - part.range.first_state >= part.range.row_count ||
        record.symbol >= part.shape.symbol_count || record.target >= part.shape.state_count) {
      reject_record(part, {record.source, record.symbol, record.target});
    }
  }
}

struct Scratch {
  Bytes block;
  Buffer<EdgeRecord> converted_records;
  Buffer<DoubleId> records;
  Buffer<StateId> table;
  DenseRows rows;
  PackedRows packed;
};

/// Returns `count` records from index `first` of `slice`. They are valid until `scratch` is used again.
std::span<const EdgeRecord> read_slice_records(const Part& part, const StreamSlice& slice, std::size_t first,
                                               std::size_t count, Scratch& scratch) {
  if (part.format.id_width == kIdWidth) return slice.read_elements<EdgeRecord>(first, count, scratch.block);
  using FileId = std::conditional_t<kIdWidth == IdWidth::k32, PackedUint64, std::uint32_t>;
  const auto records = slice.read_elements<BasicEdgeRecord<FileId>>(first, count, scratch.block);
  validate_records(part, records);
  scratch.converted_records.resize(count);
  std::ranges::transform(records, scratch.converted_records.begin(),
                         [](const BasicEdgeRecord<FileId>& record) {
                           return EdgeRecord{to_id(record.source), record.symbol, to_id(record.target)};
                         });
  return scratch.converted_records;
}

/// Fills the rows `range`, which may span several chunks, from edge records.
class RowAssembler {
 public:
  RowAssembler(const Part& part, StateRange range, Scratch& scratch)
      : part_(part),
        range_(range),
        chunk_bits_(get_chunk_bits(part.shape)),
        scratch_(scratch),
        row_sums_(range.row_count) {
    scratch.table.clear();
    scratch.table.resize(std::size_t{range.row_count} * part.shape.symbol_count);
  }

  /// Returns false at the first record that is invalid or has a source outside the range.
  bool add_records(std::span<const EdgeRecord> records) {
    if (!records.empty()) clear_remaining_rows();
    // Local copies stay in registers, although the stores to `table` could alias the members.
    const IdShape shape = IdShape::narrow_shape(part_.shape);
    const StateRange range = range_;
    std::uint64_t* row_sums = row_sums_.data();
    StateId* table = scratch_.table.data();
    for (const auto [source, symbol, target] : records) {
      const std::size_t row = source - range.first_state;
      if (row >= range.row_count || symbol >= shape.symbol_count || target >= shape.state_count) return false;
      const StateId previous = std::exchange(table[row * shape.symbol_count + symbol], target);
      if (previous == kNoState) [[likely]] {
        row_sums[row] += hash_transition(symbol, target);
      } else if (previous == target) {
        ++duplicate_count_;
      } else {
        reject_conflict(part_, {source, symbol, target}, previous);
      }
    }
    record_count_ += records.size();
    return true;
  }

  /// Adds the longest prefix of `records` that continues the rows in state and symbol order, which is how
  /// most files are written. Returns the other records. Requires no more records than the range has
  /// transitions.
  std::span<const EdgeRecord> add_ordered_rows(std::span<const EdgeRecord> records) {
    if (has_cleared_rows_) return records;
    const std::size_t first_row = record_count_ / part_.shape.symbol_count;
    const std::size_t count =
        part_.shape.symbol_count *
        copy_ordered_rows(records, IdShape::narrow_shape(part_.shape), to_id(range_.first_state + first_row),
                          scratch_.table.data() + record_count_, row_sums_.data() + first_row);
    record_count_ += count;
    return records.subspan(count);
  }

  bool is_complete() const { return record_count_ - duplicate_count_ == scratch_.table.size(); }

  /// Returns the pieces that start at `first_state` or later. `labels` are those of the range. Called once.
  std::vector<InputPiece> encode_pieces(StateNumber first_state, const StreamSlice& labels,
                                        const PieceEncoder& encode) {
    const std::uint32_t symbol_count = part_.shape.symbol_count;
    if (!is_complete()) {
      clear_remaining_rows();
      const std::size_t index = std::ranges::find(scratch_.table, kNoState) - scratch_.table.begin();
      reject_state(part_, range_.first_state + index / symbol_count,
                   fmt::format("missing transition on symbol {}", index % symbol_count));
    }
    std::vector<InputPiece> pieces;
    DenseRows& rows = scratch_.rows;
    for (StateNumber state = std::max(first_state, range_.first_state); state < range_.get_end_state();) {
      const StateRange range = get_aligned_range(part_, state, chunk_bits_);
      const std::size_t first_row = state - range_.first_state;
      if (range == range_) rows.targets = std::move(scratch_.table);
      rows.resize_rows(range.row_count, symbol_count);
      const auto file_labels = labels.read_elements<Label>(first_row, range.row_count, scratch_.block);
      std::ranges::copy(file_labels, rows.labels.data());
      if (range != range_)
        std::copy_n(&scratch_.table[first_row * symbol_count], rows.targets.size(), rows.targets.data());
      std::uint64_t checksum = checksum_labels(state, file_labels);
      for (RowOffset row = 0; row < range.row_count; ++row)
        checksum += get_checksum_factor(state + row) * row_sums_[first_row + row];
      pieces.push_back({range, checksum});
      encode(rows, scratch_.packed, pieces.back());
      if (range == range_) scratch_.table = std::move(rows.targets);
      state = range.get_end_state();
    }
    return pieces;
  }

 private:
  /// Marks the transitions after those of add_ordered_rows as missing.
  void clear_remaining_rows() {
    if (std::exchange(has_cleared_rows_, true)) return;
    std::fill(scratch_.table.begin() + record_count_, scratch_.table.end(), kNoState);
  }

  const Part& part_;
  StateRange range_;
  unsigned chunk_bits_;
  Scratch& scratch_;
  std::vector<std::uint64_t> row_sums_;  ///< Of hash_transition over the records of each row.
  std::size_t record_count_ = 0;
  std::size_t duplicate_count_ = 0;
  bool has_cleared_rows_ = false;
};

/// The labels and the records of a part, read independently.
class EdgeListStream {
 public:
  explicit EdgeListStream(const Part& part)
      : part_(part), labels_(part.get_file()), records_(part.get_file()) {
    labels_.skip_bytes(kPartHeaderSize);
    records_.skip_bytes(kPartHeaderSize);
    size_ += records_.skip_bytes(get_labels_size(part.range));
    validate_edge_list_size(part, size_, /*is_truncated=*/false);
  }

  StreamSlice take_labels(StateRange range) {
    StreamSlice slice = labels_.take_slice(get_labels_size(range));
    if (slice.get_size() < get_labels_size(range))
      reject_state(part_, range.first_state, "file shrank while it was read");
    return slice;
  }

  /// Returns `size` bytes, or at the end of the file fewer whole records.
  StreamSlice take_records(std::size_t size) {
    StreamSlice slice = records_.take_slice(size);
    size_ += slice.get_size();
    if (slice.get_size() < size) validate_edge_list_size(part_, size_, records_.is_truncated());
    return slice;
  }

 private:
  const Part& part_;
  PartStream labels_;
  PartStream records_;
  std::uint64_t size_ = 0;
};

class EdgeListReader {
 public:
  EdgeListReader(const Part& part, const ReadOptions& options, const PieceEncoder& encode,
                 const PieceConsumer& consume)
      : part_(part),
        options_(options),
        encode_(encode),
        consume_(consume),
        next_state_(part.range.first_state) {}

  void read_records() {
    if (read_sorted_records()) return;
    EdgeListStream stream(part_);
    EdgePartition partition(part_, options_.partition_memory_bytes);
    partition_records(stream, partition);
    assemble_buckets(stream, partition);
  }

 private:
  using Pieces = std::vector<InputPiece>;
  using Pipeline = OrderedPipeline<Scratch, Pieces>;

  void emit_pieces(Pieces pieces) {
    for (InputPiece& piece : pieces) {
      next_state_ = piece.range.get_end_state();
      consume_(std::move(piece));
    }
  }

  /// Returns no piece unless `records` are exactly the transitions of `range`.
  Pieces assemble_chunk(StateRange range, const StreamSlice& labels, const StreamSlice& records,
                        Scratch& scratch) const {
    const std::size_t symbol_count = part_.shape.symbol_count;
    const std::size_t block_record_count = kReadBlockBytes / record_size_ / symbol_count * symbol_count;
    const std::size_t record_count = records.get_size() / record_size_;
    RowAssembler assembler(part_, range, scratch);
    for (std::size_t first = 0; first < record_count; first += block_record_count) {
      const auto block = read_slice_records(part_, records, first,
                                            std::min(block_record_count, record_count - first), scratch);
      if (!assembler.add_records(assembler.add_ordered_rows(block))) {
        validate_records(part_, block);
        return {};
      }
    }
    return assembler.is_complete() ? assembler.encode_pieces(range.first_state, labels, encode_) : Pieces();
  }

  /// Returns whether all pieces were emitted and no record remains.
  bool read_sorted_records() {
    EdgeListStream stream(part_);
    bool is_sorted = true;
    Pipeline pipeline(options_.thread_count, [&](Pieces pieces) {
      is_sorted = is_sorted && !pieces.empty();
      if (is_sorted) emit_pieces(std::move(pieces));
    });
    for (StateNumber state = part_.range.first_state; is_sorted && state < part_.range.get_end_state();) {
      const StateRange range = get_aligned_range(part_, state, get_chunk_bits(part_.shape));
      const std::size_t size = record_size_ * range.row_count * part_.shape.symbol_count;
      pipeline.submit_task([this, range, labels = stream.take_labels(range),
                            records = stream.take_records(size)](Scratch& scratch) {
        return assemble_chunk(range, labels, records, scratch);
      });
      state = range.get_end_state();
    }
    pipeline.drain_results();
    return is_sorted && stream.take_records(record_size_).get_size() == 0;
  }

  void partition_records(EdgeListStream& stream, EdgePartition& partition) const {
    Pipeline pipeline(options_.thread_count, [](const Pieces& /*pieces*/) {});
    for (bool has_more = true; has_more;) {
      StreamSlice slice = stream.take_records(kPartitionBatchRecordCount * record_size_);
      has_more = slice.get_size() == kPartitionBatchRecordCount * record_size_;
      pipeline.submit_task([&, slice = std::move(slice)](Scratch& scratch) {
        const auto records = read_slice_records(part_, slice, 0, slice.get_size() / record_size_, scratch);
        validate_records(part_, records);
        partition.add_records(records, scratch.records);
        return Pieces();
      });
    }
    pipeline.drain_results();
  }

  void assemble_buckets(EdgeListStream& stream, EdgePartition& partition) {
    const StateNumber resume_state = next_state_;
    Pipeline pipeline(options_.thread_count, [this](Pieces pieces) { emit_pieces(std::move(pieces)); });
    for (StateNumber state = part_.range.first_state; state < part_.range.get_end_state();) {
      const StateRange range = get_aligned_range(part_, state, partition.get_bucket_bits());
      pipeline.submit_task([&, range, labels = stream.take_labels(range)](Scratch& scratch) {
        RowAssembler assembler(part_, range, scratch);
        partition.drain_bucket(to_id(range.first_state),
                               [&](std::span<const EdgeRecord> records) { assembler.add_records(records); });
        return assembler.encode_pieces(resume_state, labels, encode_);
      });
      state = range.get_end_state();
    }
    pipeline.drain_results();
  }

  const Part& part_;
  const ReadOptions& options_;
  const PieceEncoder& encode_;
  const PieceConsumer& consume_;
  const std::size_t record_size_ = get_edge_record_size(part_);
  StateNumber next_state_;  ///< The first state that is not yet emitted.
};

}  // namespace

void read_edge_list(const Part& part, const ReadOptions& options, const PieceEncoder& encode,
                    const PieceConsumer& consume) {
  EdgeListReader(part, options, encode, consume).read_records();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
