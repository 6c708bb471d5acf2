// The HTTPS API of a node (docs/openapi.yaml), with the status page and the metrics.
#pragma once

#include <string>

#include "api/job_service.h"
#include "server/http_server.h"

namespace dfamin {

/// Serves `service`, which must outlive it, from construction to destruction.
class ApiServer {
 public:
  /// Every request must carry `token`: as a bearer token or, for GET only, as the password of basic
  /// authentication. A browser attaches the latter to cross-site requests too, so it may change nothing.
  ApiServer(const ListenerOptions& options, std::string token, JobService& service);

  std::uint16_t get_port() const { return http_server_.get_port(); }

 private:
  RequestHandler route_request(const RequestHeader& header) const;

  std::string token_;
  JobService& service_;
  HttpServer http_server_;  ///< Last, so that it stops first.
};

}  // namespace dfamin
