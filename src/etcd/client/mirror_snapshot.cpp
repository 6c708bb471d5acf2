#include "etcd/client/mirror_snapshot.h"

#include <xxhash.h>

#include "base/serialization.h"

namespace dfamin {
namespace {

/// A node that has missed more deletions fetches the whole snapshot.
constexpr std::size_t kMaxDeletionCount = 256;

/// Follows the key of each change. A deletion has zeros and an empty value.
struct EntryHeader {
  Revision create_revision = 0;
  Revision mod_revision = 0;
  LeaseId lease = 0;
};

void write_entry(const KeyValue& entry, ByteWriter& writer) {
  writer.write_array(entry.key);
  writer.write_value(EntryHeader{entry.create_revision, entry.mod_revision, entry.lease});
  writer.write_array(entry.value);
}

KeyValue read_entry(ByteReader& reader) {
  auto key = reader.read_array<std::string>();
  const auto header = reader.read_value<EntryHeader>();
  return {std::move(key), reader.read_array<std::string>(), header.create_revision, header.mod_revision,
          header.lease};
}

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

Bytes MirrorSnapshot::encode_changes(Revision known_revision) const {
  ByteWriter writer;
  writer.write_value(known_revision);
  writer.write_value(version_);
  for (const Deletion& deletion : deletions_) {
    if (deletion.revision > known_revision) write_entry({deletion.key}, writer);
  }
  for (const auto& [key, entry] : entries_) {
    if (entry.mod_revision > known_revision) write_entry(entry, writer);
  }
  return writer.take_bytes();
}

std::optional<MirrorSnapshot> MirrorSnapshot::apply_changes(ByteSpan changes) const {
  ByteReader reader(changes);
  Entries entries = reader.read_value<Revision>() == 0 ? Entries{} : entries_;
  const auto version = reader.read_value<MirrorVersion>();
  while (!reader.get_remaining().empty()) {
    const KeyValue entry = read_entry(reader);
    if (entry.mod_revision == 0) {
      entries.erase(entry.key);
    } else {
      entries[entry.key] = entry;
    }
  }
  MirrorSnapshot successor = make_successor(std::move(entries), version.revision);
  if (successor.version_.digest != version.digest) return std::nullopt;
  return successor;
}

}  // namespace dfamin
