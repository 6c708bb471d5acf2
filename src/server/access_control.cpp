#include "server/access_control.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "api/protocol.h"
#include "config/credentials.h"

namespace dfamin {
namespace {

/// Anyone who reaches the port could otherwise fill the disk with log lines.
constexpr std::chrono::seconds kMinLogInterval{1};

bool has_token(const RequestHeader& header, const std::vector<std::string>& tokens) {
  return std::ranges::any_of(
      tokens, [&](const std::string& token) { return is_authorized(header.authorization, token); });
}

}  // namespace

void AccessControl::set_tokens(AccessTokens tokens) {
  const std::lock_guard lock(mutex_);
  if (tokens == tokens_) return;
  tokens_ = std::move(tokens);
  spdlog::info("event=tokens_changed client_token_count={} read_only_token_count={}", tokens_.client.size(),
               tokens_.read_only.size());
}

AccessTokens AccessControl::get_tokens() {
  const std::lock_guard lock(mutex_);
  return tokens_;
}

void AccessControl::authorize_request(const RequestHeader& header) {
  if (is_node_removed_()) throw UnavailableError(kRemovedNodeMessage);
  check_token(header);
  NodeId node_id = 0;
  if (!header.added_node.empty() && !absl::SimpleAtoi(header.added_node, &node_id))
    throw HttpError(http_status::kBadRequest,
                    fmt::format("the header {} must be a node ID", kAddedNodeHeader));
  if (node_id != 0 && header.target.starts_with("/v1/jobs")) require_node_(node_id);
}

void AccessControl::check_token(const RequestHeader& header) {
  const std::lock_guard lock(mutex_);
  const bool may_write = has_token(header, tokens_.client);
  if (!may_write && !has_token(header, tokens_.read_only)) {
    // A browser first asks without credentials.
    if (!header.authorization.empty()) log_refusal(header, "unknown");
    throw HttpError(http_status::kUnauthorized, "the request does not have the token of this cluster");
  }
  if (header.method == "GET") return;
  if (!may_write) {
    log_refusal(header, "read_only");
    throw HttpError(http_status::kForbidden, "the token is read-only");
  }
  if (!absl::StartsWithIgnoreCase(header.authorization, "Bearer ")) {
    log_refusal(header, "basic_authentication");
    throw HttpError(http_status::kForbidden, "basic authentication is read-only; send a bearer token");
  }
}

void AccessControl::log_refusal(const RequestHeader& header, std::string_view reason) {
  ++refusal_count_;
  if (Clock::now() < next_log_time_) return;
  next_log_time_ = Clock::now() + kMinLogInterval;
  spdlog::warn("event=token_refused client={} reason={} refusal_count={}", header.client_address, reason,
               refusal_count_);
}

}  // namespace dfamin
