#include "etcd/client/etcd_connection.h"

#include <absl/cleanup/cleanup.h>

#include "base/clock.h"

namespace dfamin {
namespace {

constexpr int kPollIntervalMilliseconds = 200;

std::size_t append_body(char* data, std::size_t /*element_size*/, std::size_t size, void* response) {
  static_cast<PostResponse*>(response)->body.append(data, size);
  return size;
}

/// libcurl repeats a request if a reused connection closes without a reply, which could apply a write twice.
int allow_first_send(void* response, char* /*remote_address*/, char* /*local_address*/, int /*remote_port*/,
                     int /*local_port*/) {
  return std::exchange(static_cast<PostResponse*>(response)->was_sent, true) ? CURL_PREREQFUNC_ABORT
                                                                             : CURL_PREREQFUNC_OK;
}

}  // namespace

EtcdConnection::EtcdConnection(const TransportCredentials& credentials) {
  multi_.reset(get_curl().multi_init());
  easy_.reset(get_curl().easy_init());
  if (!multi_ || !easy_) throw std::bad_alloc();
  get_curl().multi_setopt(multi_.get(), CURLMOPT_MAXCONNECTS, 1L);
  CURL* easy = easy_.get();
  get_curl().easy_setopt(easy, CURLOPT_CAINFO, credentials.ca_file.c_str());
  get_curl().easy_setopt(easy, CURLOPT_CAPATH, nullptr);
  get_curl().easy_setopt(easy, CURLOPT_SSLCERT, credentials.certificate_file.c_str());
  get_curl().easy_setopt(easy, CURLOPT_SSLKEY, credentials.key_file.c_str());
  get_curl().easy_setopt(easy, CURLOPT_PROXY, "");
  get_curl().easy_setopt(easy, CURLOPT_NOSIGNAL, 1L);
  get_curl().easy_setopt(easy, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  get_curl().easy_setopt(easy, CURLOPT_WRITEFUNCTION, append_body);
  get_curl().easy_setopt(easy, CURLOPT_PREREQFUNCTION, allow_first_send);
}

PostResponse EtcdConnection::post_request(const PostRequest& request) {
  curl_slist* headers = get_curl().slist_append(nullptr, "Expect:");
  if (request.requires_leader) headers = get_curl().slist_append(headers, "Grpc-Metadata-hasleader: true");
  const absl::Cleanup free_headers = [headers] { get_curl().slist_free_all(headers); };

  PostResponse response;
  CURL* easy = easy_.get();
  const auto deadline = Clock::now() + request.timeout;
  const auto should_wait = [&] { return Clock::now() < deadline && request.on_progress(response.body); };
  if (std::optional error = addresses_.assign_addresses(easy, request.url, should_wait))
    return {.body = std::move(*error)};
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  get_curl().easy_setopt(easy, CURLOPT_URL, request.url.c_str());
  get_curl().easy_setopt(easy, CURLOPT_HTTPHEADER, headers);
  get_curl().easy_setopt(easy, CURLOPT_POSTFIELDS, request.body.c_str());
  get_curl().easy_setopt(easy, CURLOPT_TIMEOUT_MS, std::max<long>(1, timeout.count()));
  get_curl().easy_setopt(easy, CURLOPT_WRITEDATA, &response);
  get_curl().easy_setopt(easy, CURLOPT_PREREQDATA, &response);
  const CURLcode code = run_transfer([&] { return request.on_progress(response.body); });
  if (code == CURLE_OK) {
    get_curl().easy_getinfo(easy, CURLINFO_RESPONSE_CODE, &response.status);
  } else {
    response.body = code == CURLE_ABORTED_BY_CALLBACK ? "connection closed" : get_curl().easy_strerror(code);
  }
  return response;
}

CURLcode EtcdConnection::run_transfer(const std::function<bool()>& should_continue) {
  get_curl().multi_add_handle(multi_.get(), easy_.get());
  const absl::Cleanup remove_handle = [this] { get_curl().multi_remove_handle(multi_.get(), easy_.get()); };
  while (true) {
    int count = 0;
    if (get_curl().multi_perform(multi_.get(), &count) != CURLM_OK) return CURLE_FAILED_INIT;
    if (const CURLMsg* message = get_curl().multi_info_read(multi_.get(), &count))
      return message->data.result;
    if (!should_continue()) return CURLE_ABORTED_BY_CALLBACK;
    get_curl().multi_poll(multi_.get(), nullptr, 0, kPollIntervalMilliseconds, nullptr);
  }
}

}  // namespace dfamin
