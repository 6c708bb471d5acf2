#include "automaton/part.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "automaton/file_extension.h"
#include "automaton/part_layouts.h"
#include "automaton/part_stream.h"
#include "base/hash.h"
#include "base/numbers.h"
#include "base/serialization.h"
#include "base/standard_input.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

using Magic = std::array<char, 8>;
/// By PartLayout.
constexpr std::array<Magic, 3> kMagics = {{{'D', 'F', 'A', 'T', 'A', 'B', 'L', 'E'},
                                           {'D', 'F', 'A', 'E', 'D', 'G', 'E', 'S'},
                                           {'D', 'F', 'A', 'S', 'M', 'A', 'L', 'L'}}};
constexpr std::uint32_t kId32Version = 1;
constexpr std::uint32_t kId64Version = 2;

struct Header {
  Magic magic;
  std::uint32_t version;
  std::uint32_t symbol_count;
  std::uint64_t state_count;
  std::uint64_t start_state;
  std::uint64_t first_state;
  std::uint64_t row_count;
  std::array<std::uint64_t, 2> reserved;
};
static_assert(sizeof(Header) == kPartHeaderSize);

IdWidth get_version_width(const Header& header) {
  return header.version == kId32Version ? IdWidth::k32 : IdWidth::k64;
}

Header make_header(const Part& part) {
  return {.magic = kMagics.at(static_cast<std::size_t>(part.format.layout)),
          .version = get_id_width(part.shape.state_count, part.format.id_width) == IdWidth::k32
                         ? kId32Version
                         : kId64Version,
          .symbol_count = part.shape.symbol_count,
          .state_count = part.shape.state_count,
          .start_state = part.shape.start_state,
          .first_state = part.range.first_state,
          .row_count = part.range.row_count};
}

void validate_header(const std::string& path, const Header& header) {
  const auto require_range = [&](std::string_view field, std::uint64_t value, std::uint64_t minimum,
                                 std::uint64_t maximum) {
    if (value < minimum || value > maximum) {
      throw InvalidInputError(
          fmt::format("{}: {} is {}, expected {} to {}", path, field, value, minimum, maximum));
    }
  };
  if (std::ranges::count(kMagics, header.magic) == 0) {
    throw InvalidInputError(
        fmt::format("{}: not a part file, expected the magic DFATABLE, DFAEDGES or DFASMALL", path));
  }
  require_range("version", header.version, kId32Version, kId64Version);
  require_range("symbol_count", header.symbol_count, 1, kMaxSymbolCount);
  require_range("state_count", header.state_count, 1, get_max_state_count(get_version_width(header)));
  require_range("start_state", header.start_state, 0, header.state_count - 1);
  require_range("first_state", header.first_state, 0, header.state_count);
  require_range("row_count", header.row_count, 0, header.state_count - header.first_state);
  if (header.reserved != decltype(header.reserved){}) {
    throw InvalidInputError(fmt::format("{}: reserved header bytes 48 to 63 are not zero", path));
  }
}

Part open_part(const InputFile& file) {
  const std::string& path = file.path;
  PartStream stream(file);
  const StreamSlice slice = stream.take_slice(sizeof(Header));
  if (slice.get_size() < sizeof(Header)) {
    throw InvalidInputError(fmt::format("{}: header is truncated to {} bytes, expected {}", path,
                                        slice.get_size(), sizeof(Header)));
  }
  Bytes scratch;
  const Header header = slice.read_elements<Header>(0, 1, scratch)[0];
  validate_header(path, header);
  const auto layout = static_cast<PartLayout>(std::ranges::find(kMagics, header.magic) - kMagics.begin());
  Part part{path,
            {header.state_count, header.symbol_count, header.start_state},
            {header.first_state, header.row_count},
            {layout, stream.is_compressed(), get_version_width(header)}};
  part.version = file.version;
  if (stream.is_seekable() && layout != PartLayout::kCompact) {
    const auto validate_size = layout == PartLayout::kTable ? validate_table_size : validate_edge_list_size;
    validate_size(part, stream.skip_bytes(UINT64_MAX), /*is_truncated=*/false);
  }
  return part;
}

std::string format_shape(const Shape& shape) {
  return fmt::format("state_count {}, symbol_count {}, start_state {}", shape.state_count, shape.symbol_count,
                     shape.start_state);
}

void sort_parts(std::vector<Part>& parts) {
  std::ranges::stable_sort(parts, {}, [](const Part& part) { return part.range.first_state; });
}

std::vector<Part> sort_non_empty_parts(std::span<const Part> parts) {
  std::vector<Part> sorted(parts.begin(), parts.end());
  std::erase_if(sorted, [](const Part& part) { return part.range.row_count == 0; });
  sort_parts(sorted);
  return sorted;
}

}  // namespace

std::optional<PartFormat> find_part_format(const fs::path& path) {
  const auto [format, compression] = parse_file_extension(path);
  if (format == ".dfa") return PartFormat{PartLayout::kTable, !compression.empty()};
  if (format == ".edges") return PartFormat{PartLayout::kEdgeList, !compression.empty()};
  if (format == ".dfz") return PartFormat{PartLayout::kCompact, !compression.empty()};
  return std::nullopt;
}

PartSelector parse_part_selector(std::string_view selector) {
  const std::size_t slash = selector.find('/');
  const std::optional<std::uint32_t> index = parse_number<std::uint32_t>(selector.substr(0, slash));
  const std::optional<std::uint32_t> count = slash == std::string_view::npos
                                                 ? std::nullopt
                                                 : parse_number<std::uint32_t>(selector.substr(slash + 1));
  if (!index || !count || *index >= *count) {
    throw InvalidInputError(fmt::format("part is \"{}\", expected I/N with 0 <= I < N", selector));
  }
  return {*index, *count};
}

StateRange PartSelector::get_range(StateNumber state_count) const {
  const auto get_first_state = [&](std::uint64_t part_index) {
    return static_cast<StateNumber>(Uint128{part_index} * state_count / count);
  };
  return {get_first_state(index), get_first_state(index + 1) - get_first_state(index)};
}

Bytes encode_part_header(const Part& part) {
  ByteWriter writer;
  writer.write_value(make_header(part));
  return writer.take_bytes();
}

std::vector<Part> open_parts(std::span<const std::string> inputs) {
  if (inputs.empty()) throw InvalidInputError("no input file is given");
  // All versions are taken first, so that the files have existed together.
  const std::vector<InputFile> files(inputs.begin(), inputs.end());
  std::vector<Part> parts;
  std::ranges::transform(files, std::back_inserter(parts), open_part);
  sort_parts(parts);
  validate_parts(parts);
  return parts;
}

void validate_parts(std::span<const Part> parts) {
  for (const Part& part : parts) {
    validate_header(part.path, make_header(part));
    if (part.shape != parts[0].shape) {
      throw InvalidInputError(fmt::format("{}: header has {}, but that of {} has {}", part.path,
                                          format_shape(part.shape), parts[0].path,
                                          format_shape(parts[0].shape)));
    }
  }
  const std::vector<Part> sorted = sort_non_empty_parts(parts);
  for (std::size_t index = 1; index < sorted.size(); ++index) {
    const StateNumber state = sorted[index].range.first_state;
    if (state < sorted[index - 1].range.get_end_state()) {
      reject_state(sorted[index], state, fmt::format("part overlaps {}", sorted[index - 1].path));
    }
  }
}

void validate_coverage(std::span<const Part> parts) {
  if (parts.empty()) throw InvalidInputError("input has no part");
  validate_parts(parts);
  const auto require_no_gap = [](const Part& neighbor, StateNumber state, StateNumber end_state) {
    if (state < end_state) {
      reject_state(neighbor, state,
                   fmt::format("gap next to this part: states {} to {} are missing", state, end_state - 1));
    }
  };
  const std::vector<Part> sorted = sort_non_empty_parts(parts);
  StateNumber state = 0;
  for (const Part& part : sorted) {
    require_no_gap(part, state, part.range.first_state);
    state = part.range.get_end_state();
  }
  require_no_gap(sorted.empty() ? parts[0] : sorted.back(), state, parts[0].shape.state_count);
}

void allow_streamed_table() { StandardInput::allow_stream({kMagics[0].data(), kMagics[0].size()}); }

}  // namespace dfamin
