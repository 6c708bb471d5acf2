#include "dfamin/parts.h"

#include <fmt/core.h>

#include "compact/mapped_automaton.h"
#include "interchange/automaton_writer.h"
#include "interchange/output_path.h"
#include "library/boundary.h"
#include "rows/dispatch.h"
#include "rows/part_reader.h"
#include "rows/row_digest.h"

namespace dfamin {
inline namespace abi1 {
namespace {

std::uint64_t get_shape_share(const Part& part) {
  return part.range.first_state == 0 && part.range.row_count > 0 ? digest_shape(part.shape) : 0;
}

Part open_part_file(const std::filesystem::path& path) {
  const std::vector<Part> parts = open_part_files({path});
  if (parts.size() > 1) {
    throw InvalidInputError(
        fmt::format("{}: directory has {} parts, expected one", path.string(), parts.size()));
  }
  return parts[0];
}

Part make_output_part(const std::string& path, const Shape& shape, StateRange range) {
  if (select_output_format(path, {})) {
    throw InvalidInputError(fmt::format("{}: extension is that of text, expected .dfa or .edges", path));
  }
  return make_part(path, shape, range);
}

/// Collects any rows into the chunks that an AutomatonWriter takes.
template <typename Id>
class ChunkWriter {
 public:
  ChunkWriter(Part part, unsigned thread_count)
      : part_(std::move(part)),
        writer_(part_.path, part_.shape, part_.range, thread_count),
        pending_{.symbol_count = part_.shape.symbol_count} {}

  void add_rows(std::span<const Label> labels, std::span<const Id> targets) {
    if (labels.size() > part_.range.row_count - row_count_) reject_row_count(row_count_ + labels.size());
    validate_targets(part_, {part_.range.first_state + row_count_, labels.size()}, targets);
    row_count_ += labels.size();
    const std::size_t chunk_size = std::size_t{1} << get_chunk_bits(part_.shape);
    while (!labels.empty()) {
      const std::size_t count = std::min(labels.size(), chunk_size - pending_.get_row_count());
      pending_.labels.append(labels.first(count));
      pending_.targets.append(targets.first(count * pending_.symbol_count));
      labels = labels.subspan(count);
      targets = targets.subspan(count * pending_.symbol_count);
      if (pending_.get_row_count() == chunk_size) flush_rows();
    }
  }

  std::uint64_t commit_file() {
    if (row_count_ != part_.range.row_count) reject_row_count(row_count_);
    flush_rows();
    return writer_.commit_file() - digest_shape(part_.shape) + get_shape_share(part_);
  }

 private:
  void flush_rows() {
    const StateNumber row_count = pending_.get_row_count();
    if (row_count == 0) return;
    writer_.add_rows<Id>(
        row_count,
        [chunk = std::exchange(pending_, {.symbol_count = pending_.symbol_count})](
            StateNumber /*first_state*/, BasicDenseRows<Id>& rows) mutable { rows = std::move(chunk); });
  }

  [[noreturn]] void reject_row_count(std::size_t row_count) const {
    throw InvalidInputError(fmt::format("{}: part has {} rows, expected row_count {}", part_.path, row_count,
                                        part_.range.row_count));
  }

  Part part_;
  AutomatonWriter writer_;
  BasicDenseRows<Id> pending_;
  StateNumber row_count_ = 0;  ///< Includes `pending_`.
};

}  // namespace

class PartFileWriter::Implementation : public ChunkWriter<std::uint32_t> {
  using ChunkWriter::ChunkWriter;
};

class PartFileWriter64::Implementation : public ChunkWriter<std::uint64_t> {
  using ChunkWriter::ChunkWriter;
};

PartFileWriter::PartFileWriter(const std::filesystem::path& path, const PartHeader& header,
                               unsigned thread_count)
    : implementation_(convert_errors([&] {
        Part part =
            make_output_part(path, import_shape(header.shape), {header.first_state, header.row_count});
        require_32_bit_states(part);
        return std::make_unique<Implementation>(std::move(part), thread_count);
      })) {}

PartFileWriter::PartFileWriter(PartFileWriter&&) noexcept = default;
PartFileWriter& PartFileWriter::operator=(PartFileWriter&&) noexcept = default;
PartFileWriter::~PartFileWriter() = default;

void PartFileWriter::add_rows(std::span<const std::uint32_t> labels, std::span<const std::uint32_t> targets) {
  use_open_writer(implementation_, [&](Implementation& writer) { writer.add_rows(labels, targets); });
}

std::uint64_t PartFileWriter::commit_file() {
  return convert_errors([&] { return take_open_writer(implementation_)->commit_file(); });
}

std::uint64_t write_table_file(const std::filesystem::path& path, const Table& table, unsigned thread_count) {
  PartFileWriter writer(path, {table.shape, 0, table.shape.state_count}, thread_count);
  writer.add_rows(table.labels, table.targets);
  return writer.commit_file();
}

PartHeader read_part_header(const std::filesystem::path& path) {
  return convert_errors([&]() -> PartHeader {
    const Part part = open_part_file(path);
    require_32_bit_states(part);
    return {export_shape(part.shape), to_id(part.range.first_state), to_id(part.range.row_count)};
  });
}

std::uint64_t read_part_rows(const std::filesystem::path& path, const RowVisitor& visit,
                             unsigned thread_count) {
  Shape shape;
  const auto encode_piece = [&](const DenseRows& rows, PackedRows& /*scratch*/, InputPiece& piece) {
    piece.digest = digest_rows(shape, piece.range.first_state, rows);
    piece.encoded.append(std::as_bytes(std::span(rows.labels)));
    piece.encoded.append(std::as_bytes(std::span(rows.targets)));
  };
  return convert_errors([&] {
    const Part part = open_part_file(path);
    require_32_bit_states(part);
    shape = part.shape;
    std::uint64_t share = get_shape_share(part);
    read_part(part, {std::max(thread_count, 1U)}, encode_piece, [&](InputPiece piece) {
      share += piece.digest;
      const auto words = std::move(piece.encoded).reinterpret_as<std::uint32_t>();
      visit(piece.range.first_state, std::span(words).first(piece.range.row_count),
            std::span(words).subspan(piece.range.row_count));
    });
    return share;
  });
}

Table read_table_files(const std::vector<std::filesystem::path>& paths, unsigned thread_count) {
  return convert_errors([&] {
    const std::vector<Part> parts = open_part_files(paths);
    validate_coverage(parts);
    // The constructor refuses the parts of different results.
    if (compact::are_compact_files(parts)) const compact::MappedAutomaton automaton(parts);
    require_32_bit_states(parts[0]);
    Table table = allocate_table(parts[0].shape);
    const auto copy_piece = [&](const DenseRows& rows, PackedRows& /*scratch*/, const InputPiece& piece) {
      copy_rows_to_table(piece.range.first_state, rows, table);
    };
    for (const Part& part : parts)
      read_part(part, {std::max(thread_count, 1U)}, copy_piece, [](const InputPiece& /*piece*/) {});
    return table;
  });
}

PartFileWriter64::PartFileWriter64(const std::filesystem::path& path, const PartHeader64& header,
                                   unsigned thread_count)
    : implementation_(convert_errors([&] {
        return std::make_unique<Implementation>(
            make_output_part(path, {header.state_count, header.symbol_count, header.start_state},
                             {header.first_state, header.row_count}),
            thread_count);
      })) {}

PartFileWriter64::PartFileWriter64(PartFileWriter64&&) noexcept = default;
PartFileWriter64& PartFileWriter64::operator=(PartFileWriter64&&) noexcept = default;
PartFileWriter64::~PartFileWriter64() = default;

void PartFileWriter64::add_rows(std::span<const std::uint32_t> labels,
                                std::span<const std::uint64_t> targets) {
  use_open_writer(implementation_, [&](Implementation& writer) { writer.add_rows(labels, targets); });
}

std::uint64_t PartFileWriter64::commit_file() {
  return convert_errors([&] { return take_open_writer(implementation_)->commit_file(); });
}

PartHeader64 read_part_header64(const std::filesystem::path& path) {
  const Part part = convert_errors([&] { return open_part_file(path); });
  return {part.shape.state_count, part.shape.symbol_count, part.shape.start_state, part.range.first_state,
          part.range.row_count};
}

std::uint64_t read_part_rows64(const std::filesystem::path& path, const RowVisitor64& visit,
                               unsigned thread_count) {
  const auto visit_rows = [&](StateNumber first_state, const BasicDenseRows<std::uint64_t>& rows) {
    visit(first_state, rows.labels, rows.targets);
  };
  return convert_errors([&] {
    const Part part = open_part_file(path);
    return get_shape_share(part) +
           get_row_operations(part.shape).read_wide_rows(part, {std::max(thread_count, 1U)}, visit_rows);
  });
}

}  // namespace abi1
}  // namespace dfamin
