#include "job/transfer/unreadable_parts.h"

#include <fmt/core.h>

#include "api/job_service.h"
#include "api/protocol.h"
#include "job/records/symbol_store.h"

namespace dfamin {
namespace {

/// Returns the first states of the `parts` for which `probe_batch` is not Readability::kReadable. Bisects,
/// because usually there are none.
std::set<StateNumber> find_failing_parts(std::span<const PartRecord> parts, const auto& probe_batch) {
  std::set<StateNumber> first_states;
  for (std::vector<std::span<const PartRecord>> pending = {parts}; !pending.empty();) {
    const std::span<const PartRecord> batch = pending.back();
    pending.pop_back();
    if (batch.empty() || probe_batch(batch) == Readability::kReadable) continue;
    if (batch.size() == 1) {
      first_states.insert(batch[0].range.first_state);
    } else {
      pending.insert(pending.end(), {batch.first(batch.size() / 2), batch.subspan(batch.size() / 2)});
    }
  }
  return first_states;
}

}  // namespace

void read_available_members(JobStore& store, std::span<PartRecord> parts) {
  const std::set<StateNumber> omitted_parts =
      find_failing_parts(parts, [&](std::span<const PartRecord> batch) {
        std::vector<SegmentRef> lists;
        for (const PartRecord& part : batch) {
          if (part.member_list.size > 0) lists.push_back(part.member_list.segment);
        }
        return store.probe_segments(lists);
      });
  if (omitted_parts.empty()) return read_members(store, parts);
  for (PartRecord& part : parts) {
    if (!omitted_parts.contains(part.range.first_state)) read_members(store, {&part, 1});
  }
}

std::set<StateNumber> find_unreadable_parts(JobStore& store, std::span<const PartRecord> parts) {
  return find_failing_parts(parts, [&](std::span<const PartRecord> batch) {
    Dataset segments;
    return std::ranges::any_of(batch, lacks_members) ? Readability::kLost
                                                     : probe_parts(store, batch, segments);
  });
}

Readability probe_parts(JobStore& store, std::span<const PartRecord> parts, Dataset& segments) {
  std::vector<SegmentRef> references;
  for (const PartRecord& part : parts) {
    if (part.segments.empty()) references.push_back(part.manifest);
  }
  if (const Readability readability = store.probe_segments(references); readability != Readability::kReadable)
    return readability;
  segments = read_part_segments(store, parts);
  references.resize(segments.size());
  std::ranges::transform(segments, references.begin(), &DatasetSegment::segment);
  return store.probe_segments(references);
}

Readability probe_symbols(EtcdClient& etcd, JobStore& store, const Job& job, const std::string& symbol_hash) {
  const SegmentRef segment = read_symbol_segment(etcd, job.name, symbol_hash);
  return segment.size == 0 ? Readability::kReadable : store.probe_segments({&segment, 1});
}

void require_readable_upload(Readability readability, std::string_view subject, bool client_resends) {
  if (readability == Readability::kReadable) return;
  const bool is_lost = readability == Readability::kLost;
  const std::string message = fmt::format("{} is {} repeat the upload", subject,
                                          is_lost ? "lost with a removed node or failed disks;"
                                                  : "unreadable without nodes that are down; start them, or");
  if (client_resends) throw HttpError(http_status::kGone, message);
  if (is_lost) throw JobRefusedError(message);
  throw UnavailableError(message);
}

void require_readable_symbols(EtcdClient& etcd, JobStore& store, const Job& job,
                              const std::string& symbol_hash, bool client_resends) {
  require_readable_upload(probe_symbols(etcd, store, job, symbol_hash),
                          "the copy of the symbol names and tables", client_resends);
}

}  // namespace dfamin
