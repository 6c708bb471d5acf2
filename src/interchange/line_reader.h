#pragma once

#include <iconv.h>

#include <string_view>
#include <vector>

#include "automaton/part_stream.h"
#include "rows/ids.h"

namespace dfamin {

/// Throws InvalidInputError.
[[noreturn]] void reject_line(std::string_view path, std::uint64_t line_number, std::string_view reason);

/// Returns the start of `text` in quotes and with escapes, for a message.
std::string quote_text(std::string_view text);

std::string describe_nondeterminism(StateId state, std::string_view symbol, StateId first_target,
                                    StateId second_target);

inline std::string_view trim_spaces(std::string_view text) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  while (text.ends_with(' ')) text.remove_suffix(1);
  return text;
}

inline bool is_numeral(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char digit) { return digit >= '0' && digit <= '9'; });
}

/// Reads a text file, which may be compressed, in bounded memory. Accepts UTF-8, UTF-16 with a byte order
/// mark, and LF, CRLF or CR line ends. Errors are InvalidInputError with the path and the line number.
class LineReader {
 public:
  using Fields = std::span<const std::string_view>;

  explicit LineReader(const InputFile& file);

  /// Advances to the next line that is not blank, which invalidates all views. Returns false at the end.
  bool read_line();

  std::string_view get_line() const { return line_; }
  std::uint64_t get_line_number() const { return line_number_; }

  /// Splits at `separator` outside of double quotes, which stay in the fields. A line break between quotes
  /// joins the next line to this one. A tab counts as a space `separator`. The result is valid until the next
  /// split.
  Fields split_quoted_fields(char separator);

  /// Splits at runs of spaces and tabs, as OpenFst and HFST do.
  Fields split_at_whitespace() { return split_at_runs(' ', '\t'); }

  /// Splits at runs of tabs, as foma does.
  Fields split_at_tabs() { return split_at_runs('\t', '\t'); }

  /// Returns the value of the decimal `field`, which messages call `name`.
  std::uint32_t parse_number(std::string_view field, std::string_view name, std::uint32_t maximum) const;

  [[noreturn]] void reject_line(std::string_view reason) const;

  /// For a second pass over a file: `is_consistent` says whether the line agrees with the first pass.
  void require_unchanged_file(bool is_consistent) const {
    if (!is_consistent) reject_line("file changed while it was read");
  }

 private:
  /// Appends to `remaining_`. Returns false at the end of the file.
  bool read_block();
  /// Makes `line_` the text from `line_start` to the first line end of `remaining_`, and advances past that.
  void consume_line(const char* line_start);
  void append_utf16(std::string_view block);
  Fields split_at_runs(char first_separator, char second_separator);

  std::string path_;
  PartStream stream_;
  bool is_at_end_ = false;  ///< Of `stream_`.
  std::unique_ptr<void, decltype(&iconv_close)> utf16_decoder_{nullptr, iconv_close};
  std::string undecoded_;  ///< An incomplete UTF-16 character at the end of a block.
  std::string buffer_;
  Bytes scratch_;
  std::string_view remaining_;  ///< A suffix of `buffer_`.
  std::string_view line_;
  std::uint64_t line_number_ = 0;
  std::vector<std::string_view> fields_;
};

}  // namespace dfamin
