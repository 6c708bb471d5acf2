#include "rows/part_writer.h"

#include <fmt/core.h>

#include "automaton/file_extension.h"
#include "automaton/part_layouts.h"
#include "automaton/zstd_frame.h"
#include "base/ordered_pipeline.h"
#include "compact/file_writer.h"
#include "rows/part_pieces.h"
#include "rows/row_codec.h"
#include "rows/row_digest.h"
#include "rows/window_assembler.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr int kCompressionLevel = 1;

void require_piece_size(const Piece& piece, bool has_expected_size) {
  if (!has_expected_size) {
    throw CorruptDataError(
        fmt::format("piece at state {} does not have {} rows", piece.first_state, piece.row_count));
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
  Buffer<StateNumber> table;       ///< For a compact file, in place of the bytes.
  std::uint64_t table_digest = 0;  ///< By the current formula.
};

/// Sets the labels and records of an edge list.
template <typename FileId>
void split_table(std::span<const StateId> table, std::uint32_t symbol_count, StateRange range,
                 FormattedRows& formatted) {
  Buffer<Label> labels(range.row_count);
  Buffer<BasicEdgeRecord<FileId>> records(std::size_t{range.row_count} * symbol_count);
  const StateId* word = table.data();
  BasicEdgeRecord<FileId>* record = records.data();
  for (RowOffset row = 0; row < range.row_count; ++row) {
    labels[row] = narrow_cast<Label>(*word++);
    for (std::uint32_t symbol = 0; symbol < symbol_count; ++symbol)
      *record++ = {static_cast<FileId>(range.first_state + row), symbol, static_cast<FileId>(*word++)};
  }
  formatted.rows = std::move(labels).reinterpret_as<std::byte>();
  formatted.records = std::move(records).template reinterpret_as<std::byte>();
}

/// `table` has a label and the targets for each state of `range`.
FormattedRows format_rows(const Part& part, Buffer<StateId> table, StateRange range, DigestFormula formula) {
  FormattedRows formatted{.digest = digest_table(part.shape, range.first_state, table, formula)};
  if (part.format.layout == PartLayout::kCompact) {
    formatted.table.resize(table.size());
    std::ranges::copy(table, formatted.table.begin());
    formatted.table_digest = formula == DigestFormula::kCurrent
                                 ? formatted.digest
                                 : digest_table(part.shape, range.first_state, table);
  } else if (part.format.layout == PartLayout::kTable) {
    formatted.rows = encode_table(part.shape, std::move(table));
  } else if (get_id_width(part.shape.state_count) == IdWidth::k32) {
    split_table<std::uint32_t>(table, part.shape.symbol_count, range, formatted);
  } else {
    split_table<PackedId>(table, part.shape.symbol_count, range, formatted);
  }
  for (Bytes* bytes : {&formatted.rows, &formatted.records}) {
    if (part.format.is_compressed && !bytes->empty())
      compress_frame(std::exchange(*bytes, {}), kCompressionLevel, *bytes);
  }
  return formatted;
}

class PartWriter final : public PartSink {
 public:
  PartWriter(Part part, unsigned thread_count, std::unique_ptr<AtomicFile> file, DigestFormula formula,
             const compact::Attachments& attachments)
      : part_(std::move(part)),
        thread_count_(thread_count),
        formula_(formula),
        file_(file ? std::move(file) : std::make_unique<AtomicFile>(part_.path)),
        next_state_(part_.range.first_state),
        digest_(digest_shape(part_.shape)),
        pipeline_(limit_thread_count(part_, thread_count),
                  [this](const FormattedRows& formatted) { write_rows(formatted); }),
        windows_(part_.shape, part_.range, thread_count,
                 std::bind_front(&PartWriter::submit_rows<StateId>, this), formula) {
    Bytes header = encode_part_header(part_);
    if (part_.format.is_compressed) compress_frame(std::exchange(header, {}), kCompressionLevel, header);
    file_->append_bytes(header);
    if (part_.format.layout == PartLayout::kCompact)
      compact_writer_.emplace(part_, *file_, attachments, thread_count);
    if (part_.format.is_compressed && part_.format.layout == PartLayout::kEdgeList) {
      record_file_.emplace(create_scratch_file(file_->get_path().parent_path()));
    }
  }

  void add_rows(StateNumber row_count, BasicRowProducer<std::uint32_t> produce) override {
    submit_rows(row_count, std::move(produce));
  }
  void add_rows(StateNumber row_count, BasicRowProducer<std::uint64_t> produce) override {
    submit_rows(row_count, std::move(produce));
  }

  void add_piece(const Piece& piece) override {
    if (is_permuted_piece(piece.encoded.bytes)) return windows_.add_piece(piece);
    const StateRange range = clip_piece(piece, part_.range, next_state_);
    if (range.row_count == 0) return;
    next_state_ += range.row_count;
    pipeline_.submit_task([this, range, piece](Scratch& scratch) {
      decode_rows(piece.encoded.bytes, part_.shape.symbol_count, scratch.packed);
      require_piece_size(piece, scratch.packed.get_row_count() == piece.row_count);
      Buffer<StateId> table;
      unpack_table(scratch.packed, table);
      if (range.row_count < piece.row_count) {
        const std::size_t row_words = 1 + part_.shape.symbol_count;
        table = Buffer<StateId>(std::span(table).subspan((range.first_state - piece.first_state) * row_words,
                                                         range.row_count * row_words));
      }
      return format_rows(part_, std::move(table), range, formula_);
    });
  }

  std::uint64_t get_skipped_digest() const override { return windows_.get_skipped_digest(); }

  void sync_rows() override {
    pipeline_.drain_results();
    file_->sync_to_disk();
  }

  std::uint64_t finish_file(std::optional<std::uint64_t> expected_digest) override {
    pipeline_.drain_results();
    require_complete_range(part_.range, next_state_);
    require_digest(part_.path, digest_, expected_digest);
    if (record_file_) append_record_file(*record_file_);
    if (compact_writer_) finish_compact_file(*compact_writer_);
    return digest_;
  }

  std::unique_ptr<AtomicFile> take_file() override { return std::move(file_); }

 private:
  template <typename Id>
  void submit_rows(StateNumber row_count, BasicRowProducer<Id> produce) {
    const StateRange range{next_state_, row_count};
    next_state_ += row_count;
    pipeline_.submit_task([this, range, produce = std::move(produce)](Scratch& scratch) {
      if constexpr (std::is_same_v<Id, StateId>) {
        scratch.rows.resize_rows(range.row_count, part_.shape.symbol_count);
        produce(range.first_state, scratch.rows);
      } else {
        BasicDenseRows<Id> rows;
        rows.resize_rows(range.row_count, part_.shape.symbol_count);
        produce(range.first_state, rows);
        scratch.rows = convert_rows<StateId>(std::move(rows));
      }
      return format_rows(part_, scratch.rows.copy_table(0, range.row_count), range, formula_);
    });
  }

  void write_rows(const FormattedRows& formatted) {
    digest_ += formatted.digest;
    table_digest_ += formatted.table_digest;
    if (compact_writer_) return compact_writer_->add_rows(formatted.table);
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

  /// Also reads the file back, since its rows have passed through an encoder after their digest was taken.
  void finish_compact_file(compact::FileWriter& writer) {
    writer.finish_file(table_digest_);
    const Part written = open_parts(std::array{file_->stage_file().string()})[0];
    require_digest(part_.path, digest_part(written, {thread_count_}), table_digest_);
  }

  Part part_;
  unsigned thread_count_;
  DigestFormula formula_;
  std::unique_ptr<AtomicFile> file_;
  /// Holds the records of a compressed edge list until the size of the labels before them is known.
  std::optional<File> record_file_;
  std::vector<SpillBlock> record_blocks_;
  std::uint64_t records_size_ = 0;
  std::optional<compact::FileWriter> compact_writer_;
  std::uint64_t table_digest_ = 0;
  StateNumber next_state_;
  std::uint64_t digest_;
  OrderedPipeline<Scratch, FormattedRows> pipeline_;
  WindowAssembler windows_;
};

}  // namespace

std::unique_ptr<PartSink> create_part_writer(const std::string& path, const Shape& shape, StateRange range,
                                             unsigned thread_count, std::unique_ptr<AtomicFile> file,
                                             DigestFormula formula, const compact::Attachments& attachments) {
  const PartFormat format = find_part_format(path).value_or(
      PartFormat{.is_compressed = parse_file_extension(path).compression == ".zst"});
  return std::make_unique<PartWriter>(Part{path, IdShape::narrow_shape(shape), range, format}, thread_count,
                                      std::move(file), formula, attachments);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
