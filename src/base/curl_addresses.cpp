#include "base/curl_addresses.h"

#include <fmt/format.h>

#include <thread>

#include "base/host_lookup.h"

namespace dfamin {
namespace {

/// Empty if `url` is malformed, which the transfer then reports.
std::string get_url_part(const std::string& url, CURLUPart part) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(get_curl().url(), get_curl().url_cleanup);
  char* text = nullptr;
  if (get_curl().url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0) != CURLUE_OK ||
      get_curl().url_get(parsed.get(), part, &text, CURLU_DEFAULT_PORT) != CURLUE_OK) {
    return "";
  }
  return std::unique_ptr<char, decltype(&curl_free)>(text, get_curl().free).get();
}

}  // namespace

std::optional<std::string> CurlAddresses::assign_addresses(CURL* handle, const std::string& url,
                                                           const std::function<bool()>& should_wait) {
  if (is_assigned_) return std::nullopt;
  const std::string host = get_url_part(url, CURLUPART_HOST);
  if (!host.empty() && !host.starts_with('[')) {
    HostLookup lookup = poll_host(host);
    for (; lookup.is_pending && should_wait(); lookup = poll_host(host))
      std::this_thread::sleep_for(kLookupPollInterval);
    if (lookup.addresses.empty())
      return lookup.error.empty() ? fmt::format("cannot resolve {}: no name server has answered", host)
                                  : lookup.error;
    for (std::string& address : lookup.addresses) {
      if (address.find(':') != std::string::npos)
        address = fmt::format("[{}]", address.substr(0, address.find('%')));
    }
    const std::string entry =
        fmt::format("{}:{}:{}", host, get_url_part(url, CURLUPART_PORT), fmt::join(lookup.addresses, ","));
    entries_.reset(get_curl().slist_append(nullptr, entry.c_str()));
    get_curl().easy_setopt(handle, CURLOPT_RESOLVE, entries_.get());
  }
  is_assigned_ = true;
  return std::nullopt;
}

}  // namespace dfamin
