#include "interchange/content_hash.h"

#include "automaton/part_stream.h"
#include "automaton/stream_hash.h"
#include "base/symbolic_links.h"

namespace dfamin {

std::uint64_t hash_content(const std::string& path) {
  StreamHash hash;
  PartStream stream{InputFile(path)};
  Bytes scratch;
  while (true) {
    const StreamSlice slice = stream.take_slice(kReadBlockBytes);
    if (slice.get_size() == 0) return hash.get_hash();
    hash.add_bytes(slice.read_elements<std::byte>(0, slice.get_size(), scratch));
  }
}

bool has_equal_content(const std::string& first_path, const std::string& second_path) {
  return is_same_file(first_path, second_path) || hash_content(first_path) == hash_content(second_path);
}

}  // namespace dfamin
