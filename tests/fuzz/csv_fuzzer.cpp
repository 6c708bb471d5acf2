#include "interchange/csv.h"
#include "tests/fuzz/text_input.h"

namespace dfamin {

void fuzz_input(ByteReader input) {
  constexpr std::string_view kLabelFragments[] = {
      "state,label\n", "0,0\n", "1,7\n", "State;Label;Start\r\n", "0;4294967295;0\n", "1;\"2\";1\n"};
  constexpr std::string_view kEdgeFragments[] = {
      "source,symbol,target\n", "0,0,0\n",      "0,0,1\n",     "1,0,1\n",
      "\tto\tfrom\tsymbol\n",   "0\t0\t0\t0\n", "\xEF\xBB\xBF"};
  const ByteSpan labels = input.read_bytes(input.read_value<std::uint8_t>());
  const std::string paths[] = {write_fuzzed_text("labels.csv", labels, kLabelFragments),
                               write_fuzzed_text("edges.csv", input.get_remaining(), kEdgeFragments)};
  require_valid_automaton(read_csv(paths));
}

}  // namespace dfamin
