#pragma once

#include <absl/strings/escaping.h>

#include <string>
#include <string_view>

namespace dfamin {

inline std::string encode_base64(std::string_view bytes) {
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

/// Returns an empty string if `text` is not valid Base64.
inline std::string decode_base64(std::string_view text) {
  std::string bytes;
  absl::Base64Unescape({text.data(), text.size()}, &bytes);
  return bytes;
}

}  // namespace dfamin
