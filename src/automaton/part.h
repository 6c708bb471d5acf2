// Part files and headers (docs/reference/formats.md). All functions throw InvalidInputError for bad input.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "automaton/piece_form.h"
#include "automaton/types.h"
#include "base/input_file.h"

namespace dfamin {

inline constexpr std::size_t kPartHeaderSize = 64;

enum class PartLayout : std::uint8_t { kTable, kEdgeList, kCompact };

struct PartFormat {
  PartLayout layout = PartLayout::kTable;
  bool is_compressed = false;
  IdWidth id_width = IdWidth::k32;  ///< Of version 1 or 2.
};

struct Part {
  std::string path;
  Shape shape;
  StateRange range;
  PartFormat format;
  std::shared_ptr<DenseRows32> rows;  ///< If set, the valid rows of `range`, and no file is read.
  FileVersion version;                ///< Of the file that the header came from.
  /// If set, it fills its argument with valid rows from the given state on, and no file is read.
  std::function<void(StateNumber, BasicDenseRows<StateNumber>&)> produce_rows;

  InputFile get_file() const { return {path, version}; }
};

struct ReadOptions {
  unsigned thread_count = 1;
  /// The records of an edge list that is not sorted by source are partitioned in about this much memory, and
  /// beyond that in a file in $TMPDIR.
  std::size_t partition_memory_bytes = std::size_t{512} << 20;
  /// read_compressed_pieces sorts rows in about this much memory.
  std::size_t sort_memory_bytes = std::size_t{768} << 20;
  PieceVersion piece_version = PieceVersion::kCurrent;  ///< Of read_input_segments.
  /// If set, it is called concurrently with a state and the labels from there on, and may throw.
  std::function<void(StateNumber, std::span<const Label>)> check_labels;
};

/// Returns the format that the extension of `path` stands for: .dfa, .edges, .dfa.zst, .edges.zst or .dfz.
std::optional<PartFormat> find_part_format(const std::filesystem::path& path);

inline bool has_compact_extension(const std::filesystem::path& path) {
  return find_part_format(path).value_or(PartFormat()).layout == PartLayout::kCompact;
}

/// Part `index` of `count`.
struct PartSelector {
  std::uint32_t index = 0;
  std::uint32_t count = 1;

  /// The ranges have nearly equal sizes, and may be empty.
  StateRange get_range(StateNumber state_count) const;
};

/// `selector` is "I/N".
PartSelector parse_part_selector(std::string_view selector);

inline StateRange select_part_range(std::string_view selector, StateNumber state_count) {
  return parse_part_selector(selector).get_range(state_count);
}

Bytes encode_part_header(const Part& part);

/// Reads the headers of the files `inputs`, and applies validate_parts.
/// The content of a file determines its format. Returns at least one part, in state order.
std::vector<Part> open_parts(std::span<const std::string> inputs);

/// Checks that each header is valid, that all have the same shape, and that no ranges overlap. Accesses no
/// file: `path` is used in messages only.
void validate_parts(std::span<const Part> parts);

/// Applies validate_parts, and checks that the ranges cover all states.
void validate_coverage(std::span<const Part> parts);

/// For a command that reads each part once: an uncompressed table on standard input is then not copied. Must
/// precede all reads of standard input.
void allow_streamed_table();

}  // namespace dfamin
