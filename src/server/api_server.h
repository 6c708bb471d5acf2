// The HTTPS API of a node (docs/reference/openapi.yaml), with the status page and the metrics.
#pragma once

#include <atomic>

#include "api/job_service.h"
#include "server/access_control.h"

namespace dfamin {

/// Serves `service` from construction to destruction. `access` and `service` must outlive it.
class ApiServer {
 public:
  /// `is_healthy` answers /healthz, and must not block.
  ApiServer(
      const ListenerOptions& options, AccessControl& access, JobService& service,
      std::function<bool()> is_healthy = [] { return true; });

  std::uint16_t get_port() const { return http_server_.get_port(); }

 private:
  RequestHandler route_request(const RequestHeader& header) const;

  AccessControl& access_;
  JobService& service_;
  const std::function<bool()> is_healthy_;
  mutable std::atomic<std::size_t> long_poll_count_ = 0;
  HttpServer http_server_;  ///< Last, so that it stops first.
};

}  // namespace dfamin
