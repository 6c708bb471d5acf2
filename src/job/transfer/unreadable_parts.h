#pragma once

#include <set>

#include "job/records/part_table.h"
#include "storage/storage_service.h"

namespace dfamin {

/// As read_members, but leaves out the parts whose member list is unreadable.
void read_available_members(JobStore& store, std::span<PartRecord> parts);
/// Whether read_available_members has left out `part`.
inline bool lacks_members(const PartRecord& part) {
  return part.member_list.size > 0 && part.members.empty();
}

/// Returns the first states of those `parts` that cannot be read from the running nodes, or that lack their
/// members. Throws UnavailableError if that depends on a healthy node that does not reply.
std::set<StateNumber> find_unreadable_parts(JobStore& store, std::span<const PartRecord> parts);

/// Returns the worst readability of the manifests and segments of `parts`. Sets `segments` as
/// read_part_segments does, if the manifests are readable.
Readability probe_parts(JobStore& store, std::span<const PartRecord> parts, Dataset& segments);

/// Returns the readability of the names and tables with `symbol_hash`, which may be empty.
Readability probe_symbols(EtcdClient& etcd, JobStore& store, const Job& job, const std::string& symbol_hash);

/// For uploaded data that a repeated upload replaces. Throws JobRefusedError if it is lost, and
/// UnavailableError if it is unreachable. With `client_resends`, throws an HttpError with status 410 in both
/// cases, which makes the client send the data again. The messages begin with `subject`.
void require_readable_upload(Readability readability, std::string_view subject, bool client_resends = false);

/// Applies require_readable_upload to the result of probe_symbols.
void require_readable_symbols(EtcdClient& etcd, JobStore& store, const Job& job,
                              const std::string& symbol_hash, bool client_resends = false);

}  // namespace dfamin
