// The bytes are a header of 32-bit counts, and then the columns by descending alignment.
#include "refine/sweep/delta_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

struct alignas(SymbolSet) Header {
  std::uint32_t first_row, row_count, patch_count, removal_count, set_count, padding;
};

/// Calls `visit(column, size)` for each column of `rows`.
void for_each_column(auto& rows, const Header& header, auto visit) {
  visit(rows.sets, header.set_count);
  visit(rows.removed_targets, header.removal_count);
  visit(rows.targets, header.patch_count);
  visit(rows.removed_sets, header.removal_count);
  visit(rows.removals, header.patch_count);
  visit(rows.references, header.row_count);
  visit(rows.patch_counts, header.row_count);
  visit(rows.flags, (header.patch_count + DeltaRows::kFlagsPerByte - 1) / DeltaRows::kFlagsPerByte);
}

}  // namespace

DeltaRows DeltaRows::view_bytes(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto header = reader.read_value<Header>();
  DeltaRows rows{.first_row = header.first_row};
  for_each_column(rows, header, [&]<typename T>(std::span<const T>& column, std::size_t size) {
    column = {reinterpret_cast<const T*>(reader.read_bytes(size * sizeof(T)).data()), size};
  });
  return rows;
}

Bytes DeltaRows::serialize_rows() const {
  const Header header{first_row,
                      narrow_cast(references.size()),
                      narrow_cast(targets.size()),
                      narrow_cast(removed_targets.size()),
                      narrow_cast(sets.size()),
                      0};
  std::size_t size = sizeof header;
  for_each_column(*this, header, [&](auto column, std::size_t) { size += column.size_bytes(); });
  Bytes bytes;
  bytes.reserve(size);
  bytes.append(std::as_bytes(std::span(&header, 1)));
  for_each_column(*this, header, [&](auto column, std::size_t) { bytes.append(std::as_bytes(column)); });
  return bytes;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
