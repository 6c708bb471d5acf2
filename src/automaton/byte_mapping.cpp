#include "automaton/byte_mapping.h"

#include <fmt/core.h>

#include "base/errors.h"

namespace dfamin {

bool has_byte_symbols(const Alphabet& alphabet) {
  const bool has_all_bytes = alphabet.symbol_count == ByteClasses().size() && !alphabet.has_names;
  return !alphabet.is_from_att && (has_all_bytes || alphabet.are_symbols_bytes);
}

ByteClasses select_byte_classes(const std::optional<ByteClasses>& classes, const Alphabet& alphabet,
                                std::string_view path, std::string_view remedy) {
  if (classes) return *classes;
  if (has_byte_symbols(alphabet)) return make_identity_classes(alphabet.symbol_count);
  const std::string reason = alphabet.is_from_att ? "the symbols of AT&T text are not numbered by byte"
                             : alphabet.has_names
                                 ? "its symbols have names"
                                 : fmt::format("its symbol_count is {}, not 256", alphabet.symbol_count);
  throw InvalidInputError(fmt::format("{}: automaton has no byte classes, and {}; {}", path, reason, remedy));
}

}  // namespace dfamin
