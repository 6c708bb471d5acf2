// libcurl, loaded on first use. Linking it would load 30 more shared libraries into every command, which
// takes longer than minimizing a small automaton. See journal/single-machine.md.
#pragma once

#include <curl/curl.h>

namespace dfamin {

/// The functions of libcurl, without the prefix `curl_`.
class CurlLibrary {
 public:
#define DFAMIN_CURL_FUNCTION(name) \
  decltype(&curl_##name) const name = reinterpret_cast<decltype(&curl_##name)>(find_symbol("curl_" #name))
  DFAMIN_CURL_FUNCTION(easy_cleanup);
  DFAMIN_CURL_FUNCTION(easy_getinfo);
  DFAMIN_CURL_FUNCTION(easy_init);
  DFAMIN_CURL_FUNCTION(easy_perform);
  DFAMIN_CURL_FUNCTION(easy_setopt);
  DFAMIN_CURL_FUNCTION(easy_strerror);
  DFAMIN_CURL_FUNCTION(free);
  DFAMIN_CURL_FUNCTION(global_init);
  DFAMIN_CURL_FUNCTION(multi_add_handle);
  DFAMIN_CURL_FUNCTION(multi_cleanup);
  DFAMIN_CURL_FUNCTION(multi_info_read);
  DFAMIN_CURL_FUNCTION(multi_init);
  DFAMIN_CURL_FUNCTION(multi_perform);
  DFAMIN_CURL_FUNCTION(multi_poll);
  DFAMIN_CURL_FUNCTION(multi_remove_handle);
  DFAMIN_CURL_FUNCTION(multi_setopt);
  DFAMIN_CURL_FUNCTION(slist_append);
  DFAMIN_CURL_FUNCTION(slist_free_all);
  DFAMIN_CURL_FUNCTION(url);
  DFAMIN_CURL_FUNCTION(url_cleanup);
  DFAMIN_CURL_FUNCTION(url_get);
  DFAMIN_CURL_FUNCTION(url_set);
#undef DFAMIN_CURL_FUNCTION

 private:
  static void* find_symbol(const char* name);
};

/// Returns the initialized library. Thread-safe. Throws std::runtime_error if it cannot be loaded.
const CurlLibrary& get_curl();

}  // namespace dfamin
