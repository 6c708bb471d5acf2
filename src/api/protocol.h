// What the client and the server of the HTTP API must agree on, besides the routes.
#pragma once

#include <chrono>
#include <exception>
#include <string>

#include "api/job_service.h"

namespace dfamin {

/// A request with this header gets a `102 Processing` response after each kHeartbeatInterval of work. That
/// lets the client tell a busy node from one that is paused or cut off. While its body arrives, it gets
/// `100 Continue` as often, because a client cannot see how much of it still waits in buffers.
inline constexpr const char* kHeartbeatHeader = "Dfamin-Heartbeat";
inline constexpr std::chrono::milliseconds kHeartbeatInterval{500};

/// Present in the responses of the coordinator.
inline constexpr const char* kCoordinatorHeader = "Dfamin-Coordinator";

/// ClientConfig::added_node. A node whose etcd has never had that ID answers 503 on the routes of jobs.
inline constexpr const char* kAddedNodeHeader = "Dfamin-Added-Node";

namespace http_status {
inline constexpr unsigned kOk = 200;
inline constexpr unsigned kBadRequest = 400;
inline constexpr unsigned kUnauthorized = 401;
inline constexpr unsigned kForbidden = 403;
inline constexpr unsigned kNotFound = 404;
inline constexpr unsigned kMethodNotAllowed = 405;
inline constexpr unsigned kConflict = 409;
inline constexpr unsigned kGone = 410;
inline constexpr unsigned kLengthRequired = 411;
inline constexpr unsigned kContentTooLarge = 413;
inline constexpr unsigned kUnprocessableContent = 422;
inline constexpr unsigned kTooManyRequests = 429;
inline constexpr unsigned kHeaderTooLarge = 431;
inline constexpr unsigned kInternalServerError = 500;
inline constexpr unsigned kServiceUnavailable = 503;
}  // namespace http_status

/// A refusal that no other exception type stands for.
class HttpError : public std::runtime_error {
 public:
  HttpError(unsigned status, const std::string& message) : std::runtime_error(message), status_(status) {}

  unsigned get_status() const { return status_; }

 private:
  unsigned status_;
};

unsigned get_http_status(const std::exception& error);

/// Throws the InvalidInputError or JobRefusedError that has `status`, or else an HttpError.
[[noreturn]] void throw_http_error(unsigned status, const std::string& message);

/// Returns the XXH3 checksum of what follows it, an array of the digests, and a segment of `pieces`.
Bytes encode_result_pieces(std::span<const ResultPiece> pieces);

/// Returns at least one piece. Throws CorruptDataError.
std::vector<ResultPiece> decode_result_pieces(Bytes encoded);

}  // namespace dfamin
