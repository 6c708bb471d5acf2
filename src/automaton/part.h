// Part files and their headers (docs/formats.md). Every function throws InvalidInputError for bad input.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "automaton/types.h"
#include "base/input_file.h"

namespace dfamin {

inline constexpr std::size_t kPartHeaderSize = 64;

struct StateRange {
  StateId first_state = 0;
  StateId row_count = 0;

  StateId get_end_state() const { return first_state + row_count; }
  bool operator==(const StateRange&) const = default;
};

enum class PartLayout : std::uint8_t { kTable, kEdgeList };

struct PartFormat {
  PartLayout layout = PartLayout::kTable;
  bool is_compressed = false;
};

struct Part {
  std::string path;
  Shape shape;
  StateRange range;
  PartFormat format;
  std::shared_ptr<const DenseRows> rows;  ///< If set, the valid rows of `range`, and no file is read.
  FileVersion version;                    ///< Of the file that the header came from.

  InputFile get_file() const { return {path, version}; }
};

/// Returns the format that the extension of `path` stands for: .dfa, .edges, .dfa.zst or .edges.zst.
std::optional<PartFormat> find_part_format(const std::filesystem::path& path);

/// Returns range I of N ranges of nearly equal size, for the `selector` "I/N". It may be empty.
StateRange select_part_range(std::string_view selector, StateId state_count);

Bytes encode_part_header(const Part& part);

/// Reads the headers of the files `inputs`, and applies validate_parts.
/// The content of a file determines its format. Returns at least one part, in state order.
std::vector<Part> open_parts(std::span<const std::string> inputs);

/// Checks that each header is valid, that all have the same shape, and that no ranges overlap. Accesses no
/// file: `path` is used in messages only.
void validate_parts(std::span<const Part> parts);

/// Applies validate_parts, and checks that the ranges cover all states.
void validate_coverage(std::span<const Part> parts);

}  // namespace dfamin
