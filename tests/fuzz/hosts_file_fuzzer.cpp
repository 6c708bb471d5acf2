#include <fmt/core.h>

#include "cluster/provisioning/hosts_file.h"
#include "tests/fuzz/text_input.h"

namespace dfamin {
namespace {

void require_round_trip(const HostEntry& entry) noexcept {
  std::string text = entry.host.find(':') == std::string::npos ? entry.host : "[" + entry.host + "]";
  if (entry.api_port) text += fmt::format(":{}", *entry.api_port);
  if (!entry.zone.empty()) text += " " + entry.zone;
  require_property(parse_host_entry(text) == entry);
}

}  // namespace

void fuzz_input(ByteReader input) {
  constexpr std::string_view kFragments[] = {"Worker-1", "127.0.0.1", "[::1]",       ":9000",
                                             " zone-a",  "\r\n",      "\xEF\xBB\xBF"};
  std::ranges::for_each(read_hosts_file(write_fuzzed_text("hosts.txt", input.get_remaining(), kFragments)),
                        require_round_trip);
}

}  // namespace dfamin
