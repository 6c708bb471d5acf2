#include "storage/placement_log.h"
#include "tests/fuzz/fuzz_target.h"

namespace dfamin {

void fuzz_input(ByteReader input) {
  using storage::PlacementEvent;
  using storage::PlacementLog;
  const PlacementEvent joins[] = {{.node = 1}, {.node = 2}, {.node = 3}};
  const PlacementEvent leaves[] = {{.kind = PlacementEvent::Kind::kLeave, .node = 2}};
  Bytes encoded(view_as_bytes(PlacementLog(PlacementLog().encode_extended(joins)).encode_extended(leaves)));
  mutate_bytes(input, encoded);
  const PlacementLog log(view_as_text(encoded));
  for (const auto& entry : log.get_topology()) require_property(log.has_ever_joined(entry.first));
}

}  // namespace dfamin
