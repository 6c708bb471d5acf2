#include "rows/dispatch.h"

#include "rows/input_segments.h"
#include "rows/legacy_pieces.h"
#include "rows/part_pieces.h"
#include "rows/part_writer.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

constexpr RowOperations kRowOperations{
    read_input_segments,  store_parts,        validate_input_segment,  find_unknown_label,
    digest_part,          read_part_pieces,   read_wide_rows,          list_piece_states,
    digest_excluded_rows, create_part_writer, convert_to_legacy_pieces};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE

template <>
const dfamin::RowOperations& dfamin::get_row_operations<dfamin::kIdWidth>() {
  return kRowOperations;
}
