#include "interchange/line_reader.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "base/file_group.h"
#include "base/numbers.h"

namespace dfamin {
namespace {

constexpr std::size_t kMaxLineBytes = 64 << 10;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

}  // namespace

void reject_line(std::string_view path, std::uint64_t line_number, std::string_view reason) {
  throw InvalidInputError(fmt::format("{}: line {}: {}", path, line_number, reason));
}

std::string quote_text(std::string_view text) {
  constexpr std::size_t kMaxQuotedBytes = 60;
  return fmt::format("\"{}{}\"", absl::CHexEscape(std::string(text.substr(0, kMaxQuotedBytes))),
                     text.size() > kMaxQuotedBytes ? "..." : "");
}

std::string describe_nondeterminism(StateId state, std::string_view symbol, StateId first_target,
                                    StateId second_target) {
  return fmt::format("automaton is nondeterministic: state {} has targets {} and {} on symbol {}", state,
                     first_target, second_target, symbol);
}

LineReader::LineReader(const InputFile& file) : path_(file.path), stream_(file) {
  read_block();
  if (remaining_.starts_with(kPlaceholderPrefix)) {
    throw InvalidInputError(
        fmt::format("{}: the command that writes this file was interrupted or is still running. {}", path_,
                    absl::CHexEscape(std::string(remaining_.substr(0, remaining_.find('\n'))))));
  }
  if (remaining_.starts_with(kByteOrderMark)) remaining_.remove_prefix(kByteOrderMark.size());
}

bool LineReader::read_block() {
  const StreamSlice slice = stream_.take_slice(kReadBlockBytes);
  if (slice.get_size() == 0) {
    if (stream_.is_truncated())
      throw InvalidInputError(
          fmt::format("{}: {} stream is truncated", path_, stream_.get_compression_name()));
    if (!undecoded_.empty()) throw InvalidInputError(fmt::format("{}: UTF-16 text is truncated", path_));
    return false;
  }
  const std::string_view block(slice.read_elements<char>(0, slice.get_size(), scratch_).data(),
                               slice.get_size());
  if (buffer_.empty() && !utf16_decoder_ &&
      (block.starts_with("\xFF\xFE") || block.starts_with("\xFE\xFF"))) {
    iconv_t decoder = iconv_open("UTF-8", "UTF-16");
    if (reinterpret_cast<std::intptr_t>(decoder) == -1) throw_file_error("decode the UTF-16 text of", path_);
    utf16_decoder_.reset(decoder);
  }
  buffer_.erase(0, buffer_.size() - remaining_.size());
  if (utf16_decoder_) {
    append_utf16(block);
  } else {
    buffer_.append(block);
  }
  remaining_ = buffer_;
  if (const std::size_t index = remaining_.find('\0'); index != std::string_view::npos) {
    dfamin::reject_line(
        path_, line_number_ + 1 + std::ranges::count(remaining_.substr(0, index), '\n'),
        "file is binary or UTF-16 without a byte order mark, expected UTF-8 text without NUL");
  }
  return true;
}

void LineReader::append_utf16(std::string_view block) {
  undecoded_.append(block);
  char* input = undecoded_.data();
  std::size_t input_size = undecoded_.size();
  std::size_t output_size = 2 * input_size;
  buffer_.resize(buffer_.size() + output_size);
  char* output = &buffer_[buffer_.size() - output_size];
  if (iconv(utf16_decoder_.get(), &input, &input_size, &output, &output_size) == SIZE_MAX &&
      errno != EINVAL) {
    throw InvalidInputError(fmt::format("{}: UTF-16 text is invalid after line {}", path_, line_number_));
  }
  buffer_.resize(buffer_.size() - output_size);
  undecoded_.erase(0, undecoded_.size() - input_size);
}

bool LineReader::read_line() {
  do {
    // The buffer holds a line of the maximum length with its CRLF, or else the rest of the file.
    while (!is_at_end_ && remaining_.size() < kMaxLineBytes + 2) is_at_end_ = !read_block();
    if (remaining_.empty()) return false;
    ++line_number_;
    consume_line(remaining_.begin());
  } while (std::ranges::all_of(line_, [](char byte) { return byte == ' ' || byte == '\t'; }));
  return true;
}

void LineReader::consume_line(const char* line_start) {
  line_ = {line_start,
           std::ranges::find_if(remaining_, [](char byte) { return byte == '\n' || byte == '\r'; })};
  if (line_.size() > kMaxLineBytes) {
    reject_line(fmt::format("{} is longer than {} bytes",
                            line_start == remaining_.begin() ? "line" : "row with an open quote",
                            kMaxLineBytes));
  }
  remaining_ = {line_.end(), remaining_.end()};
  if (remaining_.starts_with('\r')) remaining_.remove_prefix(1);
  if (remaining_.starts_with('\n')) remaining_.remove_prefix(1);
}

LineReader::Fields LineReader::split_quoted_fields(char separator) {
  fields_.clear();
  const std::uint64_t first_line_number = line_number_;
  const char* field_start = line_.begin();
  bool is_quoted = false;
  for (const char* byte = line_.begin(); byte != line_.end(); ++byte) {
    // In a field that does not begin with a quote, a quote is an ordinary character.
    is_quoted ^= *byte == '"' && trim_spaces({field_start, byte + 1}).starts_with('"');
    if ((*byte == separator || (separator == ' ' && *byte == '\t')) && !is_quoted)
      fields_.emplace_back(std::exchange(field_start, byte + 1), byte);
    if (!is_quoted || byte + 1 != line_.end()) continue;
    if (remaining_.empty())
      dfamin::reject_line(path_, first_line_number, "quoted field has no closing quote");
    ++line_number_;
    consume_line(line_.begin());
  }
  fields_.emplace_back(field_start, line_.end());
  return fields_;
}

LineReader::Fields LineReader::split_at_runs(char first_separator, char second_separator) {
  fields_.clear();
  const char* field_start = line_.begin();
  for (const char& byte : line_) {
    if (byte != first_separator && byte != second_separator) continue;
    if (field_start != &byte) fields_.emplace_back(field_start, &byte);
    field_start = &byte + 1;
  }
  if (field_start != line_.end()) fields_.emplace_back(field_start, line_.end());
  return fields_;
}

std::uint32_t LineReader::parse_number(std::string_view field, std::string_view name,
                                       std::uint32_t maximum) const {
  const std::optional value = dfamin::parse_number<std::uint32_t>(trim_spaces(field));
  if (!value || *value > maximum) {
    reject_line(fmt::format("{} is {}, expected an integer from 0 to {}", name, quote_text(field), maximum));
  }
  return *value;
}

void LineReader::reject_line(std::string_view reason) const {
  dfamin::reject_line(path_, line_number_, reason);
}

}  // namespace dfamin
