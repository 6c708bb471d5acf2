#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>

#include "api/job_service.h"
#include "server/http_server.h"

namespace dfamin {

/// Neither paths nor queries are percent-decoded: no valid value has a character that needs encoding.
struct RouteRequest {
  std::string job_name;  ///< Valid, if the path of the route has "{name}".
  std::map<std::string, std::string> query;
  Bytes body;
};

struct Route {
  std::string_view method;
  std::string_view path;
  HttpResponse (*handle_request)(JobService& service, RouteRequest& request);
  RequestClass request_class = RequestClass::kControl;
  std::size_t max_body_size = 0;
};

std::span<const Route> get_routes();

}  // namespace dfamin
