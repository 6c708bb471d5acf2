// Each history of a cluster has its own placement log. A job that moves to another history takes that log
// along, because only it locates the job's segments. See docs/design/records.md.
#pragma once

#include <string>
#include <vector>

#include "base/serialization.h"

namespace dfamin {

struct FormerPlacement {
  std::string encoded_log;
  /// Of the log that followed this one for the job, when it did.
  std::uint32_t successor_version = 0;
};

/// The concatenation of such encodings is that of a list, oldest first.
inline std::string encode_former_placement(const FormerPlacement& placement) {
  ByteWriter writer;
  writer.write_array(placement.encoded_log);
  writer.write_value(placement.successor_version);
  return std::string(view_as_text(writer.take_bytes()));
}

/// Throws CorruptDataError.
inline std::vector<FormerPlacement> decode_former_placements(std::string_view encoded) {
  std::vector<FormerPlacement> placements;
  for (ByteReader reader(view_as_bytes(encoded)); !reader.get_remaining().empty();)
    placements.push_back({reader.read_array<std::string>(), reader.read_value<std::uint32_t>()});
  return placements;
}

}  // namespace dfamin
