// A rebuild from disks that may have been rolled back can start a fork, and nothing shows that. The other
// history may then need the input of each unfinished job, whatever the fork does with it.
#pragma once

#include "records/stored_records.h"

namespace dfamin {

/// Sets JobRecord::may_be_forked of the unfinished ones among `jobs`.
void mark_inherited_jobs(std::vector<StoredJob>& jobs);

}  // namespace dfamin
