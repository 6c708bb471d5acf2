#pragma once

#include <string_view>

#include "automaton/byte_classes.h"

namespace dfamin {

/// What is known about the symbols of an automaton, apart from its byte classes.
struct Alphabet {
  std::uint32_t symbol_count = 0;
  bool has_names = false;
  bool is_from_att = false;        ///< AT&T text counts from 1, so its number N is symbol N - 1.
  bool are_symbols_bytes = false;  ///< The user says so.
};

/// Whether each byte is the symbol of that number, unless there are byte classes.
bool has_byte_symbols(const Alphabet& alphabet);

/// Returns the symbol of each byte of a payload: `classes`, or else the byte itself if has_byte_symbols.
/// Otherwise throws InvalidInputError, which names `path` and `remedy`.
ByteClasses select_byte_classes(const std::optional<ByteClasses>& classes, const Alphabet& alphabet,
                                std::string_view path, std::string_view remedy);

}  // namespace dfamin
