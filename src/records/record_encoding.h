// The encoding of records in a file. Unlike that of messages, later releases read it.
#pragma once

#include "base/serialization.h"
#include "records/record_store.h"

namespace dfamin {

void write_store_state(ByteWriter& writer, const StoreState& state);
void write_record_change(ByteWriter& writer, const RecordChange& change);

// These throw CorruptDataError.
StoreState read_store_state(ByteReader& reader);
RecordChange read_record_change(ByteReader& reader);

}  // namespace dfamin
