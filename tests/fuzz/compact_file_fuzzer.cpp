#include "compact/mapped_automaton.h"
#include "rows/part_writer.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

constexpr Shape kShape{40, 24, 1};

/// Has full, constant and referring records, with single and set patches.
Bytes make_valid_file(const std::string& path) {
  compact::Attachments attachments{{LabelTable(), make_identity_classes(kShape.symbol_count)}};
  attachments.tables.label_table->add_rule(1, 2);
  const auto writer = create_part_writer(path, kShape, {0, kShape.state_count}, 1, nullptr,
                                         DigestFormula::kCurrent, attachments);
  writer->add_rows(kShape.state_count, [](StateNumber, DenseRows32& rows) {
    for (std::uint32_t state = 0; state < kShape.state_count; ++state) {
      rows.labels[state] = state % 2;
      for (std::uint32_t symbol = 0; symbol < kShape.symbol_count; ++symbol)
        rows.get_row(state)[symbol] = symbol < state % 7 ? state : state % 5 == 4 ? 3 : symbol;
    }
  });
  writer->commit_file();
  return Bytes(view_as_bytes(read_file(path)));
}

/// Gives changed `bytes` the checksums that a faulty writer would.
void update_checksums(ByteSpan original, Bytes& bytes) {
  using compact::kPageSize;
  const std::size_t footer_offset = bytes.size() - sizeof(compact::Footer);
  const std::size_t end =
      ByteReader(original.subspan(footer_offset)).read_value<compact::Footer>().checksums_offset;
  auto footer = ByteReader(ByteSpan(bytes).subspan(footer_offset)).read_value<compact::Footer>();
  for (std::size_t offset = 0; offset < end; offset += kPageSize) {
    const std::uint64_t checksum = footer.compute_page_checksum(
        offset / kPageSize, ByteSpan(bytes).subspan(offset, std::min(kPageSize, end - offset)));
    std::memcpy(&bytes[end + offset / kPageSize * sizeof checksum], &checksum, sizeof checksum);
  }
  footer.checksum = footer.compute_checksum();
  std::memcpy(&bytes[footer_offset], &footer, sizeof footer);
}

/// Returns the labels and targets, by both ways of reading them.
std::vector<StateNumber> read_table(const std::string& path) {
  const std::vector<Part> parts = open_parts(std::array{path});
  validate_coverage(parts);
  if (!compact::are_compact_files(parts)) throw InvalidInputError("another layout");
  const compact::MappedAutomaton automaton(parts);
  const Shape& shape = automaton.get_shape();
  std::vector<StateNumber> table;
  std::vector<StateNumber> row(shape.symbol_count);
  for (StateNumber state = 0; state < shape.state_count; ++state) {
    const auto cursor = automaton.locate_state(state);
    table.push_back(cursor.get_label());
    for (std::uint32_t symbol = 0; symbol < shape.symbol_count; ++symbol)
      table.push_back(cursor.get_target(symbol));
    require_property(cursor.file->read_row(state, row) == cursor.get_label());
    require_property(std::ranges::equal(row, std::span(table).last(row.size())) &&
                     std::ranges::max(row) < shape.state_count);
  }
  return table;
}

}  // namespace

void fuzz_input(ByteReader input) {
  static const TemporaryDirectory kDirectory;
  static const std::string kPath = kDirectory.get_path() / "a.dfz";
  static const Bytes kValidFile = make_valid_file(kPath);
  static const std::vector<StateNumber> kValidTable = read_table(kPath);
  const bool has_valid_checksums = read_below(input, 4) != 0;
  Bytes bytes = kValidFile;
  mutate_bytes(input, bytes);
  if (has_valid_checksums) update_checksums(kValidFile, bytes);
  write_input_file(kPath, bytes);
  const std::vector<StateNumber> table = read_table(kPath);
  require_property(has_valid_checksums || table == kValidTable);
}

}  // namespace dfamin
