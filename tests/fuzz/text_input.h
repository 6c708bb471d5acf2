#pragma once

#include "automaton/part.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {

/// Writes `bytes` to the temporary file `name`, and returns its path. Each byte from 128 stands for one of
/// `fragments`, so that short inputs are often valid.
inline std::string write_fuzzed_text(const char* name, ByteSpan bytes,
                                     std::span<const std::string_view> fragments) {
  std::string text;
  for (const unsigned char byte : view_as_text(bytes)) {
    if (byte < 128) {
      text += byte;
    } else {
      text += fragments[byte % fragments.size()];
    }
  }
  static const TemporaryDirectory kDirectory;
  std::string path = kDirectory.get_path() / name;
  write_input_file(path, view_as_bytes(text));
  return path;
}

inline void require_valid_automaton(const Automaton32& automaton) {
  const Shape& shape = automaton.shape;
  require_property(shape.start_state < shape.state_count);
  require_property(shape.symbol_count >= 1 && shape.symbol_count <= kMaxSymbolCount);
  require_property(automaton.rows.labels.size() == shape.state_count);
  require_property(automaton.rows.targets.size() == std::size_t{shape.state_count} * shape.symbol_count);
  require_property(std::ranges::max(automaton.rows.targets) < shape.state_count);
}

}  // namespace dfamin
