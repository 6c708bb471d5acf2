#include "interchange/content_hash.h"

#include <xxhash.h>

#include "automaton/part_stream.h"
#include "base/symbolic_links.h"

namespace dfamin {

std::uint64_t hash_content(const std::string& path) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(), XXH3_freeState);
  if (!state) throw std::bad_alloc();
  XXH3_64bits_reset(state.get());
  PartStream stream{InputFile(path)};
  Bytes scratch;
  while (true) {
    const StreamSlice slice = stream.take_slice(kReadBlockBytes);
    if (slice.get_size() == 0) return XXH3_64bits_digest(state.get());
    XXH3_64bits_update(state.get(), slice.read_elements<std::byte>(0, slice.get_size(), scratch).data(),
                       slice.get_size());
  }
}

bool has_equal_content(const std::string& first_path, const std::string& second_path) {
  return is_same_file(first_path, second_path) || hash_content(first_path) == hash_content(second_path);
}

}  // namespace dfamin
