// Finds the wide copies of segments. Nothing records where they are: their fragments describe themselves.
#pragma once

#include <map>
#include <optional>

#include "storage/pack_group.h"
#include "storage/session.h"
#include "storage/wide_copy.h"

namespace dfamin::storage {

struct WideProbeReply {
  struct Entry {
    std::uint32_t segment_index = 0;
    std::uint32_t data_count = 0;  ///< Meaningless unless the fragment is present.
    FragmentPresence answer;
  };

  std::uint64_t spare_bytes = 0;  ///< See FragmentDisk::get_spare_bytes.
  std::vector<Entry> entries;
};

/// What the nodes have of one segment. It has several codes while a changed cluster encodes it again.
struct WideCopyState {
  struct Holder {
    NodeId node = 0;
    bool is_verified = false;
  };

  std::map<unsigned, std::vector<Holder>> holders_by_data_count;
  std::size_t unreadable_count = 0;  ///< The nodes that may have a fragment in a pack that they cannot read.
  std::vector<NodeId> restarted_nodes;  ///< They lack one. See FragmentPresence::has_restarted.

  /// Returns how many more fragments a read needs, or nothing if no node has one.
  std::optional<std::size_t> count_missing_fragments() const;
};

struct WideProbe {
  std::vector<WideCopyState> copies;            ///< For each segment.
  std::map<NodeId, std::uint64_t> spare_bytes;  ///< Of each node that has replied.
};

/// Asks all `nodes` about up to kMaxWideBatchCount `segments`.
WideProbe probe_wide_copies(Transport& transport, const Session& session, const std::vector<NodeId>& nodes,
                            std::span<const FragmentId> segments, std::chrono::milliseconds timeout,
                            bool stops_when_readable);

/// Returns the content of `segment`, decoded from the first replies of `nodes` that suffice, or nothing if
/// all do not.
std::optional<Bytes> read_wide_copy(Transport& transport, Session& session, const std::vector<NodeId>& nodes,
                                    const FragmentId& segment, std::chrono::milliseconds timeout);

}  // namespace dfamin::storage
