#include "etcd/client/mirror_snapshot.h"

#include <xxhash.h>

namespace dfamin {
namespace {

/// A node that has missed more deletions fetches the whole snapshot.
constexpr std::size_t kMaxDeletionCount = 256;

}  // namespace

MirrorSnapshot MirrorSnapshot::make_successor(Entries entries, Revision revision) const {
  MirrorSnapshot successor;
  successor.version_.revision = revision;
  for (const auto& [key, entry] : entries)
    successor.version_.digest += XXH3_64bits_withSeed(key.data(), key.size(), entry.mod_revision);
  successor.deletions_ = deletions_;
  for (const auto& [key, entry] : entries_) {
    if (!entries.contains(key)) successor.deletions_.push_back({revision, key});
    if (successor.deletions_.size() > kMaxDeletionCount) successor.deletions_.pop_front();
  }
  successor.entries_ = std::move(entries);
  return successor;
}

MirrorChanges MirrorSnapshot::list_changes(Revision known_revision) const {
  MirrorChanges changes{known_revision, version_};
  for (const Deletion& deletion : deletions_) {
    if (deletion.revision > known_revision) changes.entries.push_back({deletion.key});
  }
  for (const auto& [key, entry] : entries_) {
    if (entry.mod_revision > known_revision) changes.entries.push_back(entry);
  }
  return changes;
}

std::optional<MirrorSnapshot> MirrorSnapshot::apply_changes(const MirrorChanges& changes) const {
  Entries entries = changes.known_revision == 0 ? Entries{} : entries_;
  for (const KeyValue& entry : changes.entries) {
    if (entry.mod_revision == 0) {
      entries.erase(entry.key);
    } else {
      entries[entry.key] = entry;
    }
  }
  MirrorSnapshot successor = make_successor(std::move(entries), changes.version.revision);
  if (successor.version_.digest != changes.version.digest) return std::nullopt;
  return successor;
}

}  // namespace dfamin
