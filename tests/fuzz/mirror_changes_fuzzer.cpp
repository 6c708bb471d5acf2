#include "etcd/client/mirror_snapshot.h"
#include "net/rpc.h"
#include "tests/fuzz/fuzz_target.h"

namespace dfamin {
namespace {

/// Each byte of `operations` writes or deletes one key, in a revision of its own.
MirrorSnapshot apply_operations(MirrorSnapshot snapshot, ByteSpan operations) {
  for (const unsigned char operation : view_as_text(operations)) {
    const Revision revision = snapshot.get_revision() + 1;
    const std::string key = std::to_string(operation % 8);
    MirrorSnapshot::Entries entries = snapshot.get_entries();
    entries.erase(key);
    if (operation < 128) entries[key] = {key, std::string(operation / 8, 'v'), revision, revision};
    snapshot = snapshot.make_successor(std::move(entries), revision);
  }
  return snapshot;
}

void require_result(const MirrorSnapshot& known, ByteSpan changes, const MirrorSnapshot& expected) noexcept {
  const std::optional<MirrorSnapshot> result = known.apply_changes(decode_message<MirrorChanges>(changes));
  require_property(result && result->get_entries() == expected.get_entries());
}

}  // namespace

void fuzz_input(ByteReader input) {
  const auto read_operations = [&] { return input.read_bytes(read_below(input, 32)); };
  const MirrorSnapshot known = apply_operations({}, read_operations());
  const MirrorSnapshot latest = apply_operations(known, read_operations());
  Bytes changes = encode_message(latest.list_changes(known.get_revision()));
  require_result(known, changes, latest);

  // The digest covers the keys, but not the values.
  mutate_bytes(input, changes);
  const std::optional<MirrorSnapshot> result = known.apply_changes(decode_message<MirrorChanges>(changes));
  if (!result || result->get_version().digest != latest.get_version().digest) return;
  const auto have_equal_keys = [](const auto& left, const auto& right) { return left.first == right.first; };
  require_property(std::ranges::equal(result->get_entries(), latest.get_entries(), have_equal_keys));
}

}  // namespace dfamin
