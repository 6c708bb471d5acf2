#include "base/curl_library.h"

#include <dlfcn.h>
#include <fmt/core.h>

#include <stdexcept>

namespace dfamin {
namespace {

void* require_address(void* address) {
  if (address == nullptr) throw std::runtime_error(fmt::format("cannot load libcurl: {}", dlerror()));
  return address;
}

}  // namespace

void* CurlLibrary::find_symbol(const char* name) {
  static void* const kHandle = require_address(dlopen("libcurl.so.4", RTLD_LAZY));
  return require_address(dlsym(kHandle, name));
}

const CurlLibrary& get_curl() {
  static const CurlLibrary kLibrary;
  [[maybe_unused]] static const CURLcode kInitialization = kLibrary.global_init(CURL_GLOBAL_DEFAULT);
  return kLibrary;
}

}  // namespace dfamin
