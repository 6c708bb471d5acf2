#include "refine/closure/region_index.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

template <typename T>
void view_array(ByteReader& reader, std::span<const T>& array) {
  static_assert(alignof(T) == sizeof(std::uint32_t));
  const auto size = reader.read_value<std::uint64_t>();
  array = {reinterpret_cast<const T*>(reader.read_bytes(size * sizeof(T)).data()), size};
}

void view_arrays(ByteSpan bytes, auto&... arrays) {
  ByteReader reader(bytes);
  (view_array(reader, arrays), ...);
}

Bytes serialize_arrays(const auto&... arrays) {
  Bytes bytes;
  bytes.reserve(((sizeof(std::uint64_t) + arrays.size_bytes()) + ...));
  const auto append_array = [&](auto array) {
    const std::uint64_t size = array.size();
    bytes.append(std::as_bytes(std::span(&size, 1)));
    bytes.append(std::as_bytes(array));
  };
  (append_array(arrays), ...);
  return bytes;
}

}  // namespace

Slice Slice::view_bytes(ByteSpan bytes) {
  Slice slice;
  view_arrays(bytes, slice.runs, slice.states);
  return slice;
}

Bytes Slice::serialize_slice() const { return serialize_arrays(runs, states); }

Region Region::view_bytes(ByteSpan bytes) {
  Region region;
  view_arrays(bytes, region.runs, region.predecessors.offsets, region.predecessors.neighbors,
              region.outer_addresses);
  return region;
}

Bytes Region::serialize_region() const {
  return serialize_arrays(runs, predecessors.offsets, predecessors.neighbors, outer_addresses);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
