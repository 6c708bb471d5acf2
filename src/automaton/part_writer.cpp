#include "automaton/part_writer.h"

#include <fmt/core.h>

#include "automaton/digest.h"
#include "automaton/file_extension.h"
#include "automaton/part_layouts.h"
#include "automaton/row_codec.h"
#include "automaton/zstd_frame.h"
#include "base/ordered_pipeline.h"
#include "base/record_codec.h"

namespace dfamin {
namespace {

constexpr int kCompressionLevel = 1;

/// Returns the states of `piece` in `range`. Throws CorruptDataError unless there is none or they start at
/// `next_state`.
StateRange clip_piece(const Piece& piece, StateRange range, StateId next_state) {
  const StateId first_state = std::max(piece.first_state, range.first_state);
  const StateId end_state =
      std::min<std::uint64_t>(std::uint64_t{piece.first_state} + piece.row_count, range.get_end_state());
  if (first_state >= end_state) return {};
  if (first_state != next_state) {
    throw CorruptDataError(
        fmt::format("next piece starts at state {}, expected {}", first_state, next_state));
  }
  return {first_state, end_state - first_state};
}

void require_piece_size(const Piece& piece, bool has_expected_size) {
  if (!has_expected_size) {
    throw CorruptDataError(
        fmt::format("piece at state {} does not have {} rows", piece.first_state, piece.row_count));
  }
}

void require_complete_range(StateRange range, StateId next_state) {
  if (next_state != range.get_end_state()) {
    throw CorruptDataError(
        fmt::format("output ends before state {}, expected {}", next_state, range.get_end_state()));
  }
}

struct Scratch {
  PackedRows packed;
  DenseRows rows;
};

/// The bytes that some rows contribute to a file. In a compressed file, each is a frame of its own.
struct FormattedRows {
  Bytes rows;  ///< Table rows, or the labels of an edge list.
  Bytes records;
  std::uint64_t digest = 0;
};

/// Sets the labels and records of an edge list.
void split_table(std::span<const std::uint32_t> table, std::uint32_t symbol_count, StateRange range,
                 FormattedRows& formatted) {
  Buffer<Label> labels(range.row_count);
  Buffer<EdgeRecord> records(std::size_t{range.row_count} * symbol_count);
  const std::uint32_t* word = table.data();
  EdgeRecord* record = records.data();
  for (StateId row = 0; row < range.row_count; ++row) {
    labels[row] = *word++;
    for (std::uint32_t symbol = 0; symbol < symbol_count; ++symbol)
      *record++ = {range.first_state + row, symbol, *word++};
  }
  formatted.rows = std::move(labels).reinterpret_as<std::byte>();
  formatted.records = std::move(records).reinterpret_as<std::byte>();
}

/// `table` has a label and the targets for each state of `range`.
FormattedRows format_rows(const Part& part, Buffer<std::uint32_t> table, StateRange range,
                          DigestFormula formula) {
  FormattedRows formatted{.digest = digest_table(range.first_state, part.shape.symbol_count, table, formula)};
  if (part.format.layout == PartLayout::kTable) {
    formatted.rows = std::move(table).reinterpret_as<std::byte>();
  } else {
    split_table(table, part.shape.symbol_count, range, formatted);
  }
  for (Bytes* bytes : {&formatted.rows, &formatted.records}) {
    if (part.format.is_compressed && !bytes->empty())
      compress_frame(std::exchange(*bytes, {}), kCompressionLevel, *bytes);
  }
  return formatted;
}

}  // namespace

void require_digest(const std::string& path, std::uint64_t digest,
                    std::optional<std::uint64_t> expected_digest) {
  if (expected_digest && digest != *expected_digest) {
    throw CorruptDataError(fmt::format("{}: digest is {}, expected {}", path, format_digest(digest),
                                       format_digest(*expected_digest)));
  }
}

class PartWriter::Implementation {
 public:
  Implementation(Part part, unsigned thread_count, std::unique_ptr<AtomicFile> file, DigestFormula formula)
      : part_(std::move(part)),
        formula_(formula),
        file_(file ? std::move(file) : std::make_unique<AtomicFile>(part_.path)),
        next_state_(part_.range.first_state),
        digest_(digest_shape(part_.shape)),
        pipeline_(limit_thread_count(part_, thread_count),
                  [this](const FormattedRows& formatted) { write_rows(formatted); }) {
    Bytes header = encode_part_header(part_);
    if (part_.format.is_compressed) compress_frame(std::exchange(header, {}), kCompressionLevel, header);
    file_->append_bytes(header);
    if (part_.format.is_compressed && part_.format.layout == PartLayout::kEdgeList) {
      record_file_.emplace(create_scratch_file(file_->get_path().parent_path()));
    }
  }

  void add_rows(StateId row_count, RowProducer produce) {
    const StateRange range{next_state_, row_count};
    next_state_ += row_count;
    pipeline_.submit_task([this, range, produce = std::move(produce)](Scratch& scratch) {
      scratch.rows.resize_rows(range.row_count, part_.shape.symbol_count);
      produce(range.first_state, scratch.rows);
      return format_rows(part_, scratch.rows.copy_table(0, range.row_count), range, formula_);
    });
  }

  void add_piece(const Piece& piece) {
    const StateRange range = clip_piece(piece, part_.range, next_state_);
    if (range.row_count == 0) return;
    next_state_ += range.row_count;
    pipeline_.submit_task([this, range, piece](Scratch& scratch) {
      decode_rows(piece.encoded.bytes, part_.shape.symbol_count, scratch.packed);
      require_piece_size(piece, scratch.packed.get_row_count() == piece.row_count);
      Buffer<std::uint32_t> table;
      unpack_table(scratch.packed, table);
      if (range.row_count < piece.row_count) {
        const std::size_t row_words = 1 + part_.shape.symbol_count;
        table = Buffer<std::uint32_t>(std::span(table).subspan(
            (range.first_state - piece.first_state) * row_words, range.row_count * row_words));
      }
      return format_rows(part_, std::move(table), range, formula_);
    });
  }

  void sync_rows() {
    pipeline_.drain_results();
    file_->sync_to_disk();
  }

  std::uint64_t finish_file(std::optional<std::uint64_t> expected_digest) {
    pipeline_.drain_results();
    require_complete_range(part_.range, next_state_);
    require_digest(part_.path, digest_, expected_digest);
    if (record_file_) append_record_file(*record_file_);
    return digest_;
  }

  std::unique_ptr<AtomicFile> take_file() { return std::move(file_); }

 private:
  void write_rows(const FormattedRows& formatted) {
    digest_ += formatted.digest;
    file_->append_bytes(formatted.rows);
    if (record_file_) {
      record_blocks_.push_back(write_spill_block(*record_file_, records_size_, formatted.records));
    } else {
      file_->write_at(kPartHeaderSize + part_.range.row_count * sizeof(Label) + records_size_,
                      formatted.records);
    }
    records_size_ += formatted.records.size();
  }

  void append_record_file(const File& record_file) {
    Bytes frame;
    for (const SpillBlock& block : record_blocks_) {
      read_spill_block(record_file, block, frame);
      file_->append_bytes(frame);
    }
  }

  Part part_;
  DigestFormula formula_;
  std::unique_ptr<AtomicFile> file_;
  /// Holds the records of a compressed edge list until the size of the labels before them is known.
  std::optional<File> record_file_;
  std::vector<SpillBlock> record_blocks_;
  std::uint64_t records_size_ = 0;
  StateId next_state_;
  std::uint64_t digest_;
  OrderedPipeline<Scratch, FormattedRows> pipeline_;
};

PartWriter::PartWriter(const std::string& path, const Shape& shape, StateRange range, unsigned thread_count,
                       std::unique_ptr<AtomicFile> file, DigestFormula formula)
    : implementation_(std::make_unique<Implementation>(
          Part{path, shape, range,
               find_part_format(path).value_or(
                   PartFormat{.is_compressed = parse_file_extension(path).compression == ".zst"})},
          thread_count, std::move(file), formula)) {}

PartWriter::~PartWriter() = default;

void PartWriter::add_rows(StateId row_count, RowProducer produce) {
  implementation_->add_rows(row_count, std::move(produce));
}

void PartWriter::add_piece(const Piece& piece) { implementation_->add_piece(piece); }

void PartWriter::sync_rows() { implementation_->sync_rows(); }

std::uint64_t PartWriter::commit_file(std::optional<std::uint64_t> expected_digest) {
  const std::uint64_t digest = finish_file(expected_digest);
  take_file()->commit_file();
  return digest;
}

std::uint64_t PartWriter::finish_file(std::optional<std::uint64_t> expected_digest) {
  return implementation_->finish_file(expected_digest);
}

std::unique_ptr<AtomicFile> PartWriter::take_file() { return implementation_->take_file(); }

void StateMapWriter::add_piece(const Piece& piece) {
  const StateRange range = clip_piece(piece, range_, next_state_);
  if (range.row_count == 0) return;
  next_state_ += range.row_count;
  const Buffer<StateId> entries = decode_records(piece.encoded.bytes).reinterpret_as<StateId>();
  require_piece_size(piece, entries.size() == piece.row_count);
  digest_ += digest_state_map(piece.first_state, entries);
  file_->append_bytes(
      std::as_bytes(std::span(entries).subspan(range.first_state - piece.first_state, range.row_count)));
}

void StateMapWriter::validate_entries(std::uint64_t expected_digest) const {
  require_complete_range(range_, next_state_);
  require_digest(path_, digest_, expected_digest);
}

}  // namespace dfamin
