// Local evidence that a voter's etcd directory is the one that it last wrote, and not an older copy.
//
// The *identity marker* is a file in that directory. Its inode number and change time, which no copy can
// reproduce, are recorded outside the data directory together with the kernel's boot ID. A snapshot of the
// whole disk restores both files. Without a reboot, MarkedRecordLog detects that, and revokes the marker.
//
// `chown` and `chmod` also set the change time. So a running member renews its marker, and one that stops
// records the end of its log, which no older copy has.
#pragma once

#include "config/node_files.h"
#include "etcd/supervisor/voter_report.h"

namespace dfamin {

/// The inode number and the change time of `file`, which no copy has.
nlohmann::json get_file_identity(const std::filesystem::path& file);

/// Returns kIntact, kRebooted or kReplaced. A replaced directory stays so until it is marked again.
DiskState inspect_marker(const NodeFiles& files);

/// Declares that the member has forgotten nothing that it acknowledged.
void mark_etcd_directory(const NodeFiles& files);

/// Marks the directory again if only its metadata has changed: the running member still holds the newest log
/// file, and that reaches `min_index`.
void renew_marker(const NodeFiles& files, std::uint64_t min_index);

/// Requires that the member has stopped, and starts again only after inspect_marker.
void record_log_end(const NodeFiles& files);

/// Makes every existing copy of the etcd directory, and the original, count as replaced.
void revoke_marker(const NodeFiles& files);

}  // namespace dfamin
