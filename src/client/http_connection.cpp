#include "client/http_connection.h"

#include <fmt/core.h>

#include <array>
#include <optional>
#include <utility>

#include "api/protocol.h"
#include "base/clock.h"

namespace dfamin {
namespace {

using HeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

constexpr long kSocketBufferSize = 256 << 10;
constexpr std::size_t kMaxResponseSize = 256 << 20;
/// Ends a request to a node that sends heartbeats but whose handler is stuck.
constexpr std::chrono::seconds kProgressTimeout{120};
/// A body that is slow to transfer shares a congested link, on which one connection can pause for long. So it
/// may be silent for as long as it has made progress, up to this.
constexpr std::chrono::seconds kMaxCongestionPause{30};
/// Outlasts one silent name server. A longer lookup goes on, and serves a later attempt.
constexpr std::chrono::seconds kLookupTimeout{6};

struct Transfer {
  std::chrono::milliseconds silence_timeout;
  std::stop_token stop_token;
  ApiResponse response;
  curl_off_t transferred_bytes = 0;
  Clock::time_point last_activity = Clock::now();
  Clock::time_point last_progress = last_activity;  ///< Of a body, in either direction.
  std::optional<Clock::time_point> first_progress;

  void record_activity() {
    const Clock::time_point previous_activity = std::exchange(last_activity, Clock::now());
    response.longest_silence =
        std::max(response.longest_silence,
                 std::chrono::ceil<std::chrono::milliseconds>(last_activity - previous_activity));
  }

  void record_progress() {
    record_activity();
    last_progress = last_activity;
    if (!first_progress) first_progress = last_progress;
  }
};

std::size_t receive_header(char* data, std::size_t /*element_size*/, std::size_t size, void* context) {
  auto& transfer = *static_cast<Transfer*>(context);
  const std::string_view line(data, size);
  transfer.record_activity();
  if (line.starts_with("HTTP/1.1 100")) transfer.record_progress();
  if (line.starts_with(kCoordinatorHeader)) transfer.response.is_from_coordinator = true;
  return size;
}

std::size_t receive_body(char* data, std::size_t /*element_size*/, std::size_t size, void* context) {
  Bytes& body = static_cast<Transfer*>(context)->response.body;
  if (body.size() + size > kMaxResponseSize) return 0;
  body.append(view_as_bytes({data, size}));
  return size;
}

/// libcurl calls this at least once a second, and aborts the transfer unless the result is 0.
int check_progress(void* context, curl_off_t /*download_size*/, curl_off_t received_bytes,
                   curl_off_t /*upload_size*/, curl_off_t sent_bytes) {
  auto& transfer = *static_cast<Transfer*>(context);
  if (transfer.transferred_bytes != received_bytes + sent_bytes) {
    transfer.transferred_bytes = received_bytes + sent_bytes;
    transfer.record_progress();
  }
  const Clock::duration congestion_pause = std::min<Clock::duration>(
      transfer.last_progress - transfer.first_progress.value_or(transfer.last_progress), kMaxCongestionPause);
  return transfer.stop_token.stop_requested() || Clock::now() - transfer.last_progress > kProgressTimeout ||
         Clock::now() - transfer.last_activity > transfer.silence_timeout + congestion_pause;
}

HeaderList make_header_list(std::initializer_list<std::string> lines) {
  HeaderList list(nullptr, get_curl().slist_free_all);
  for (const std::string& line : lines) {
    curl_slist* head = get_curl().slist_append(list.get(), line.c_str());
    if (head == nullptr) throw std::bad_alloc();
    if (!list) list.reset(head);
  }
  return list;
}

template <typename Value>
void set_option(CURL* handle, CURLoption option, Value value) {
  if (const CURLcode code = get_curl().easy_setopt(handle, option, value); code != CURLE_OK) {
    throw std::runtime_error(fmt::format("cannot set libcurl option {}: {}", static_cast<int>(option),
                                         get_curl().easy_strerror(code)));
  }
}

}  // namespace

HttpConnection::HttpConnection(const ClientConfig& config, std::string endpoint)
    : endpoint_(std::move(endpoint)),
      authorization_header_("Authorization: Bearer " + config.token),
      added_node_header_(fmt::format("{}: {}", kAddedNodeHeader, config.added_node)),
      handle_(get_curl().easy_init(), get_curl().easy_cleanup) {
  CURL* handle = handle_.get();
  std::string authority = config.ca_certificate;
  curl_blob authority_blob{authority.data(), authority.size(), CURL_BLOB_COPY};
  set_option(handle, CURLOPT_CAINFO_BLOB, &authority_blob);
  // The system's authorities are not trusted, and the environment's proxy is not used.
  set_option(handle, CURLOPT_CAINFO, nullptr);
  set_option(handle, CURLOPT_CAPATH, nullptr);
  set_option(handle, CURLOPT_PROXY, "");
  set_option(handle, CURLOPT_PROTOCOLS_STR, "https");
  set_option(handle, CURLOPT_NOSIGNAL, 1L);
  set_option(handle, CURLOPT_BUFFERSIZE, kSocketBufferSize);
  set_option(handle, CURLOPT_UPLOAD_BUFFERSIZE, kSocketBufferSize);
  set_option(handle, CURLOPT_HEADERFUNCTION, receive_header);
  set_option(handle, CURLOPT_WRITEFUNCTION, receive_body);
  set_option(handle, CURLOPT_XFERINFOFUNCTION, check_progress);
}

ApiResponse HttpConnection::send_request(const ApiRequest& request, std::chrono::milliseconds silence_timeout,
                                         std::stop_token stop_token) {
  CURL* handle = handle_.get();
  const auto lookup_deadline = Clock::now() + kLookupTimeout;
  const auto should_wait = [&] { return Clock::now() < lookup_deadline && !stop_token.stop_requested(); };
  if (const std::optional error = addresses_.assign_addresses(handle, endpoint_, should_wait))
    throw UnavailableError(*error);
  Transfer transfer{silence_timeout, std::move(stop_token)};
  std::array<char, CURL_ERROR_SIZE> error_text{};
  const HeaderList headers = make_header_list(
      {authorization_header_, added_node_header_, fmt::format("{}: 1", kHeartbeatHeader), "Expect:",
       request.is_bulk ? "Content-Type: application/octet-stream" : "Content-Type: application/json"});
  set_option(handle, CURLOPT_URL, (endpoint_ + request.target).c_str());
  set_option(handle, CURLOPT_POSTFIELDS, request.body.data());
  set_option(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
  if (request.body.empty()) set_option(handle, CURLOPT_HTTPGET, 1L);
  set_option(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  set_option(handle, CURLOPT_HTTPHEADER, headers.get());
  set_option(handle, CURLOPT_CONNECTTIMEOUT_MS, silence_timeout.count() / 2);
  for (const CURLoption option : {CURLOPT_HEADERDATA, CURLOPT_WRITEDATA, CURLOPT_XFERINFODATA}) {
    set_option(handle, option, &transfer);
  }
  set_option(handle, CURLOPT_NOPROGRESS, 0L);
  set_option(handle, CURLOPT_ERRORBUFFER, error_text.data());
  const CURLcode code = get_curl().easy_perform(handle);
  set_option(handle, CURLOPT_NOPROGRESS, 1L);
  set_option(handle, CURLOPT_ERRORBUFFER, nullptr);

  if (code == CURLE_ABORTED_BY_CALLBACK || code == CURLE_OPERATION_TIMEDOUT) {
    throw SilentNodeError("the node does not respond");
  }
  if (code == CURLE_SSL_CACERT_BADFILE || code == CURLE_UNSUPPORTED_PROTOCOL || code == CURLE_URL_MALFORMAT) {
    throw InvalidInputError(
        fmt::format("invalid client configuration for {}: {}", endpoint_, error_text.data()));
  }
  if (code == CURLE_PEER_FAILED_VERIFICATION) throw UntrustedNodeError(error_text.data());
  if (code != CURLE_OK)
    throw UnavailableError(error_text[0] != 0 ? error_text.data() : get_curl().easy_strerror(code));
  long status = 0;
  get_curl().easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  if (status < http_status::kOk) throw UnavailableError("the connection ended before the response");
  transfer.response.status = status;
  return std::move(transfer.response);
}

}  // namespace dfamin
