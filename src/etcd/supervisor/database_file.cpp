// The file is a bbolt database: B+ trees of pages, whose roots are the values of another such tree. The tree
// named "key" maps each big-endian revision to the KeyValue that it wrote, as a Protocol Buffers message.
#include "etcd/supervisor/database_file.h"

#include <fmt/core.h>

#include <protozero/pbf_reader.hpp>
#include <set>

#include "base/file.h"
#include "base/serialization.h"
#include "etcd/client/etcd_codec.h"

namespace dfamin {
namespace {

constexpr std::uint32_t kMagic = 0xED0CDAED;
constexpr std::uint16_t kBranchPageFlag = 1;
constexpr std::uint16_t kLeafPageFlag = 2;
/// Two 64-bit numbers around a separator. One more byte marks a deletion.
constexpr std::size_t kRevisionKeySize = 17;

struct PageHeader {
  std::uint64_t page_number;
  std::uint16_t flags;
  std::uint16_t element_count;
  std::uint32_t overflow_page_count;
};

struct BucketHeader {
  std::uint64_t root_page_number;  ///< 0 if the only page follows this header.
  std::uint64_t sequence_number;
};

/// Pages 0 and 1 have one each, and transactions overwrite them in turn.
struct MetaPage {
  PageHeader header;
  std::uint32_t magic;
  std::uint32_t version;
  std::uint32_t page_size;
  std::uint32_t flags;
  BucketHeader root;
  std::uint64_t freelist_page_number;
  std::uint64_t page_count;
  std::uint64_t transaction_id;
  std::uint64_t checksum;  ///< FNV-1a, from `magic` on.
};

struct BranchElement {
  std::uint32_t key_offset;
  std::uint32_t key_size;
  std::uint64_t page_number;
};

struct LeafElement {
  std::uint32_t flags;
  std::uint32_t key_offset;  ///< From this element. The value follows the key.
  std::uint32_t key_size;
  std::uint32_t value_size;
};

bool is_valid(const MetaPage& meta) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const std::byte byte :
       std::as_bytes(std::span(&meta, 1)).first(offsetof(MetaPage, checksum)).subspan(sizeof(PageHeader)))
    hash = (hash ^ std::to_integer<std::uint64_t>(byte)) * 0x100000001b3;
  return meta.magic == kMagic && meta.checksum == hash && meta.page_size >= sizeof(MetaPage);
}

class BoltFile {
 public:
  using Visitor = std::function<void(ByteSpan key, ByteSpan value)>;

  explicit BoltFile(const std::filesystem::path& path) : file_(path, O_RDONLY), meta_(read_meta_page(0)) {
    constexpr std::uint64_t kUsualPageSize = 4096;
    const MetaPage second = read_meta_page(is_valid(meta_) ? meta_.page_size : kUsualPageSize);
    if (is_valid(second) && (!is_valid(meta_) || second.transaction_id > meta_.transaction_id))
      meta_ = second;
    if (!is_valid(meta_)) throw CorruptDataError("the etcd database has no valid meta page");
  }

  /// Visits the entries in the order of their keys.
  void visit_bucket(std::string_view name, const Visitor& visit) {
    visit_tree(meta_.root.root_page_number, [&](ByteSpan key, ByteSpan value) {
      if (view_as_text(key) != name) return;
      ByteReader bucket(value);
      const std::uint64_t root_page_number = bucket.read_value<BucketHeader>().root_page_number;
      root_page_number == 0 ? visit_leaf(bucket.get_remaining(), visit) : visit_tree(root_page_number, visit);
    });
  }

 private:
  MetaPage read_meta_page(std::uint64_t offset) const {
    MetaPage meta{};
    file_.read_at(offset, std::as_writable_bytes(std::span(&meta, 1)));
    return meta;
  }

  Bytes read_page(std::uint64_t page_number) {
    const std::uint64_t page_count = file_.get_size() / meta_.page_size;
    PageHeader header{};
    if (page_number < page_count)
      file_.read_at(page_number * meta_.page_size, std::as_writable_bytes(std::span(&header, 1)));
    if (header.page_number != page_number ||
        (header.flags != kBranchPageFlag && header.flags != kLeafPageFlag) ||
        page_number + header.overflow_page_count >= page_count || !visited_pages_.insert(page_number).second)
      throw CorruptDataError(fmt::format("page {} of the etcd database is damaged", page_number));
    Bytes page((std::size_t{header.overflow_page_count} + 1) * meta_.page_size);
    file_.read_at(page_number * meta_.page_size, page);
    return page;
  }

  void visit_tree(std::uint64_t root_page_number, const Visitor& visit) {
    for (std::vector stack{root_page_number}; !stack.empty();) {
      const Bytes page = read_page(stack.back());
      stack.pop_back();
      ByteReader elements(page);
      const auto header = elements.read_value<PageHeader>();
      if (header.flags == kLeafPageFlag) {
        visit_leaf(page, visit);
        continue;
      }
      for (unsigned index = 0; index < header.element_count; ++index)
        stack.push_back(elements.read_value<BranchElement>().page_number);
      std::reverse(stack.end() - header.element_count, stack.end());
    }
  }

  static void visit_leaf(ByteSpan page, const Visitor& visit) {
    ByteReader elements(page);
    for (unsigned count = elements.read_value<PageHeader>().element_count; count > 0; --count) {
      ByteReader content = elements;
      const auto element = elements.read_value<LeafElement>();
      content.read_bytes(element.key_offset);
      const ByteSpan key = content.read_bytes(element.key_size);
      visit(key, content.read_bytes(element.value_size));
    }
  }

  const File file_;
  MetaPage meta_;
  std::set<std::uint64_t> visited_pages_;
};

/// `write_count` receives the number of writes since the creation of the key.
KeyValue decode_key_value(ByteSpan encoded, std::int64_t& write_count) try {
  constexpr auto kBytes = protozero::pbf_wire_type::length_delimited;
  constexpr auto kInteger = protozero::pbf_wire_type::varint;
  KeyValue entry;
  for (protozero::pbf_reader field(view_as_text(encoded).data(), encoded.size()); field.next();) {
    switch (field.tag_and_type()) {
      case protozero::tag_and_type(1, kBytes):
        entry.key = field.get_string();
        break;
      case protozero::tag_and_type(2, kInteger):
        entry.create_revision = field.get_int64();
        break;
      case protozero::tag_and_type(3, kInteger):
        entry.mod_revision = field.get_int64();
        break;
      case protozero::tag_and_type(4, kInteger):
        write_count = field.get_int64();
        break;
      case protozero::tag_and_type(5, kBytes):
        entry.value = field.get_string();
        break;
      default:
        field.skip();
    }
  }
  return entry;
} catch (const protozero::exception& error) {
  throw CorruptDataError(fmt::format("a value of the etcd database is damaged: {}", error.what()));
}

/// No checksum covers them, and the create_revision is the ID of a job of an earlier release. `content` ends
/// with the revision of `entry`, and has the previous value of its key unless that was compacted.
bool has_consistent_revisions(const KeyValue& entry, std::int64_t write_count,
                              const DatabaseContent& content) {
  if (entry.mod_revision != content.revision) return false;
  if (write_count == 1) return entry.create_revision == entry.mod_revision;
  const auto previous = content.entries.find(entry.key);
  return previous == content.entries.end() ? entry.create_revision <= entry.mod_revision
                                           : entry.create_revision == previous->second.create_revision;
}

}  // namespace

DatabaseContent read_database_file(const std::filesystem::path& path, std::string_view key_prefix) {
  DatabaseContent content;
  BoltFile(path).visit_bucket("key", [&](ByteSpan revision_key, ByteSpan value) {
    content.revision =
        static_cast<Revision>(__builtin_bswap64(ByteReader(revision_key).read_value<std::uint64_t>()));
    std::int64_t write_count = 0;
    KeyValue entry = decode_key_value(value, write_count);
    const bool has_value = revision_key.size() == kRevisionKeySize && !entry.value.empty();
    const bool is_intact =
        has_value && remove_checksum(entry) && has_consistent_revisions(entry, write_count, content);
    content.is_damaged |= has_value && !is_intact;
    if (!entry.key.starts_with(key_prefix)) return;
    content.entries.erase(entry.key);
    if (is_intact) content.entries[entry.key] = entry;
  });
  return content;
}

}  // namespace dfamin
