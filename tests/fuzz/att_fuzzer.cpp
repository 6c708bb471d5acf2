#include <spdlog/spdlog.h>

#include "automaton/equivalence.h"
#include "interchange/att.h"
#include "interchange/line_writer.h"
#include "interchange/symbol_table.h"
#include "tests/fuzz/text_input.h"

namespace dfamin {
namespace {

constexpr std::string_view kFragments[] = {"0 1 1 1\n",
                                           "1 0 2 2\n",
                                           "1\t2\ta\ta\n",
                                           "2\t2\t \t \n",
                                           "0 1 ",
                                           "1\t2\t",
                                           "0 3 <label:7> <label:7>\n",
                                           "3\n",
                                           "1\n",
                                           "Infinity",
                                           "<label:",
                                           "@_SPACE_@",
                                           "@0@",
                                           "@_IDENTITY_SYMBOL_@",
                                           "1 2 5000 5000\n",
                                           "--",
                                           "0.000",
                                           "\r\n",
                                           "\xEF\xBB\xBF",
                                           "a 1\n",
                                           " \t3\n",
                                           "<eps> 0\n"};

/// Any exception is a failure: a file that was written must be readable.
void require_round_trip(const std::string& path, const AttAcceptor& acceptor, AttDialect dialect) noexcept {
  LineWriter writer(path, std::make_unique<AtomicFile>(path));
  const SymbolNames names =
      write_att(writer, acceptor.automaton,
                {.dialect = dialect, .symbol_names = acceptor.symbol_names, .must_keep_states = true});
  writer.take_file()->commit_file();
  write_symbol_table(path, names, dialect);
  const Automaton restored = read_att(path, read_symbol_table(path + ".syms", dialect)).automaton;
  require_property(restored.shape.state_count == acceptor.automaton.shape.state_count);
  require_property(restored.shape.symbol_count == acceptor.automaton.shape.symbol_count);
  require_property(!find_distinguishing_word(acceptor.automaton, restored));
}

}  // namespace

void fuzz_input(ByteReader input) {
  spdlog::set_level(spdlog::level::off);
  const auto flags = input.read_value<std::uint8_t>();
  TextOptions options{static_cast<AttDialect>(flags % 16 % 5)};
  if (const std::size_t table_size = flags / 16; table_size > 0) {
    options = read_symbol_table(write_fuzzed_text("table", input.read_bytes(table_size), kFragments),
                                options.dialect);
  }
  const std::string path = write_fuzzed_text("input.att", input.get_remaining(), kFragments);
  const AttAcceptor acceptor = read_att(path, options);
  require_valid_automaton(acceptor.automaton);
  if (acceptor.automaton.rows.targets.size() <= 1000) require_round_trip(path, acceptor, options.dialect);
}

}  // namespace dfamin
