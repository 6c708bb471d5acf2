// Prints the processor time of each step between a part file and stored rows, in nanoseconds a row, and the
// patches and bytes of a row. Each time is the least of several passes on one thread.
#include <fmt/core.h>

#include <map>

#include "base/hash.h"
#include "base/posix_clock.h"
#include "bench/support/run_tool.h"
#include "cli/allocator.h"
#include "rows/input_segments.h"
#include "rows/part_reader.h"
#include "rows/row_codec.h"
#include "rows/row_dataset.h"
#include "rows/row_selection.h"

namespace dfamin {
namespace {

constexpr int kPassCount = 3;
constexpr std::array kColumns = {"read",   "pack",    "encode", "receive",       "decode",
                                 "select", "patches", "bytes",  "output_patches"};

using Costs = std::map<std::string, double>;

double measure_nanoseconds(const auto& run) {
  const auto start_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
  run();
  return std::chrono::duration<double, std::nano>(read_clock(CLOCK_THREAD_CPUTIME_ID) - start_time).count();
}

Costs measure_pass(const Part& part) {
  Costs costs;
  std::vector<Bytes> segments;
  const auto encode_piece = [&](const DenseRows& rows, PackedRows& packed, InputPiece& piece) {
    costs["pack"] += measure_nanoseconds([&] { pack_rows(rows, packed); });
    costs["encode"] += measure_nanoseconds(
        [&] { segments.push_back(encode_row_segment(piece.range.first_state, packed, /*compress=*/true)); });
    costs["patches"] += static_cast<double>(packed.patch_targets.size());
  };
  costs["read"] = measure_nanoseconds([&] { read_part(part, {}, encode_piece, [](const InputPiece&) {}); });
  costs["read"] -= costs["pack"] + costs["encode"];
  PackedRows packed;
  PackedRows output;
  for (const Bytes& segment : segments) {
    costs["bytes"] += static_cast<double>(segment.size());
    costs["receive"] += measure_nanoseconds([&] { validate_input_segment(segment, part.shape, {}); });
    const Piece piece = parse_segment({.bytes = segment})[0];
    costs["decode"] += measure_nanoseconds(
        [&] { decode_validated_rows(piece.encoded.bytes, part.shape.symbol_count, packed); });
    Buffer<RowOffset> selected;  // A random 97% of the rows.
    for (RowOffset row = 0; row < piece.row_count; ++row) {
      if (mix_bits(row) % 100 < 97) selected.push_back(row);
    }
    costs["select"] += measure_nanoseconds([&] { select_rows(packed, selected, output); });
    costs["output_patches"] += static_cast<double>(output.patch_targets.size());
  }
  return costs;
}

int run_command(int argc, char** argv) {
  if (argc < 2) throw std::invalid_argument("expected the paths of part files");
  configure_allocator();
  for (const char* column : kColumns) fmt::print("{:>8} ", column);
  fmt::print("\n");
  for (const std::string path : std::span(argv + 1, argv + argc)) {
    const Part part = open_parts({&path, 1})[0];
    Costs costs = measure_pass(part);
    for (int pass = 1; pass < kPassCount; ++pass) {
      for (const auto& [column, cost] : measure_pass(part)) costs[column] = std::min(costs[column], cost);
    }
    for (const char* column : kColumns)
      fmt::print("{:8.2f} ", costs[column] / static_cast<double>(part.range.row_count));
    fmt::print("{}\n", path);
  }
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace dfamin

int main(int argc, char** argv) { return dfamin::run_tool(dfamin::run_command, argc, argv); }
