#include "interchange/csv.h"
#include "interchange/line_writer.h"

namespace dfamin {

std::string get_label_path(const std::string& edge_path) {
  std::filesystem::path path = edge_path;
  const bool is_compressed = !parse_file_extension(path).compression.empty();
  const std::string extension = path.extension();
  path.replace_extension();
  return (is_compressed ? get_label_path(path) : path.string() + ".labels") + extension;
}

void write_csv(LineWriter& edges, LineWriter& labels, char separator, const DenseRows& rows,
               StateId first_state, StateId start_state) {
  const auto write_row = [separator](LineWriter& writer, auto first, auto second, auto third) {
    writer.write_line(FMT_COMPILE("{}{}{}{}{}"), first, separator, second, separator, third);
  };
  write_row(edges, "source", "symbol", "target");
  write_row(labels, "state", "label", "start");
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    const StateId state = first_state + row;
    write_row(labels, state, rows.labels[row], state == start_state ? 1 : 0);
    std::uint32_t symbol = 0;
    for (const StateId target : rows.get_row(row)) write_row(edges, state, symbol++, target);
  }
}

}  // namespace dfamin
