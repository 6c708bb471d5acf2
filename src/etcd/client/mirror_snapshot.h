// A node's copy of the etcd keys that all nodes follow, and the differences that pass between nodes.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <string_view>

#include "etcd/client/etcd_client.h"

namespace dfamin {

/// Every change of a key with this prefix is sent to every node: keep frequently written keys out of it.
inline constexpr const char* kMirroredPrefix = "mirrored/";
/// Not mirrored, but like the mirrored entries these are compared among the etcd members.
inline constexpr const char* kScrubbedPrefix = "scrubbed/";

/// Identifies the content of a snapshot.
struct MirrorVersion {
  Revision revision = 0;     ///< 0 until the node has reached etcd or a relay.
  std::uint64_t digest = 0;  ///< Of the keys and their revisions.

  /// Snapshots of one revision differ if etcd has dropped a watch event. Their next comparison with etcd
  /// corrects that, so the one that was received later counts.
  bool supersedes(const MirrorVersion& known) const {
    return revision > known.revision || (revision == known.revision && digest != known.digest);
  }
};

struct MirrorChanges {
  Revision known_revision = 0;
  MirrorVersion version;
  std::vector<KeyValue> entries;  ///< A deletion has only its key.
};

/// The keys of a prefix at one revision. Immutable.
class MirrorSnapshot {
 public:
  using Entries = std::map<std::string, KeyValue>;

  const MirrorVersion& get_version() const { return version_; }
  Revision get_revision() const { return version_.revision; }
  const Entries& get_entries() const { return entries_; }

  /// Returns the snapshot that follows this one. It remembers the recently deleted keys.
  MirrorSnapshot make_successor(Entries entries, Revision revision) const;

  /// Returns what a snapshot of `known_revision` lacks; for 0, everything.
  MirrorChanges list_changes(Revision known_revision) const;

  /// Returns the snapshot that listed `changes`, or nothing if they do not suffice to reproduce it. The
  /// changes since revision 0 always do.
  std::optional<MirrorSnapshot> apply_changes(const MirrorChanges& changes) const;

 private:
  struct Deletion {
    Revision revision = 0;  ///< Of the first snapshot without the key.
    std::string key;
  };

  MirrorVersion version_;
  Entries entries_;
  std::deque<Deletion> deletions_;  ///< The latest ones, oldest first.
};

}  // namespace dfamin
