#include "server/api_server.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "api/job_name.h"
#include "api/protocol.h"
#include "base/serialization.h"
#include "server/limits.h"
#include "server/routes.h"

namespace dfamin {
namespace {

/// Returns the job name in `path`, if it has one, and replaces it by "{name}".
std::string extract_job_name(std::string& path) {
  constexpr std::string_view kPrefix = "/v1/jobs/";
  if (!path.starts_with(kPrefix)) return "";
  std::string name = path.substr(kPrefix.size(), path.find('/', kPrefix.size()) - kPrefix.size());
  validate_job_name(name);
  path.replace(kPrefix.size(), name.size(), "{name}");
  return name;
}

const Route& find_route(std::string_view method, std::string_view path) {
  unsigned status = http_status::kNotFound;
  for (const Route& route : get_routes()) {
    if (route.path != path) continue;
    if (route.method == method) return route;
    status = http_status::kMethodNotAllowed;
  }
  throw HttpError(status, fmt::format("no route for {} {}", method, path));
}

HttpResponse make_health_response(bool is_healthy) {
  HttpResponse response{is_healthy ? http_status::kOk : http_status::kServiceUnavailable, "text/plain"};
  response.body.append(view_as_bytes(is_healthy ? "ok\n" : "unavailable\n"));
  return response;
}

}  // namespace

ApiServer::ApiServer(const ListenerOptions& options, AccessControl& access, JobService& service,
                     std::function<bool()> is_healthy)
    : access_(access),
      service_(service),
      is_healthy_(std::move(is_healthy)),
      http_server_(options, [this](const RequestHeader& header) { return route_request(header); }) {}

RequestHandler ApiServer::route_request(const RequestHeader& header) const {
  if (header.method == "GET" && header.target.substr(0, header.target.find('?')) == "/healthz")
    return {.public_response = make_health_response(is_healthy_())};
  access_.authorize_request(header);
  std::pair<std::string, std::string> target = absl::StrSplit(header.target, absl::MaxSplits('?', 1));
  auto& [path, query] = target;
  const std::string job_path = path;
  RouteRequest request{.job_name = extract_job_name(path)};
  for (const absl::string_view parameter : absl::StrSplit(query, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> assignment = absl::StrSplit(parameter, absl::MaxSplits('=', 1));
    request.query.insert(assignment);
  }
  const Route& route = find_route(header.method, path);
  // The segments of an upload are too many, and change nothing until their part is finished.
  if (route.method != "GET" && route.request_class != RequestClass::kTransfer)
    spdlog::info("event=request client={} method={} path={}", header.client_address, route.method, job_path);
  return {route.request_class, route.max_body_size, [this, &route, request](Bytes body) mutable {
            request.body = std::move(body);
            // Long polls that took all sessions would lock other clients out, so further ones end at once.
            const std::size_t increment = route.request_class == RequestClass::kLongPoll ? 1 : 0;
            const std::size_t long_poll_count = long_poll_count_ += increment;
            const absl::Cleanup end_poll = [&] { long_poll_count_ -= increment; };
            if (increment != 0 &&
                long_poll_count > get_max_session_count(get_process_budget().get_limit_bytes()) / 2)
              request.query["timeout_ms"] = "0";
            HttpResponse response = route.handle_request(service_, request);
            if (service_.is_coordinator()) response.headers.emplace_back(kCoordinatorHeader, "1");
            return response;
          }};
}

}  // namespace dfamin
