#include "client/api_client.h"

#include <fmt/core.h>

#include <algorithm>

#include "api/job_name.h"
#include "api/jump_mode.h"
#include "api/legacy_fields.h"
#include "api/protocol.h"
#include "automaton/digest.h"
#include "client/failover_transport.h"

namespace dfamin {
namespace {

using nlohmann::json;

template <typename... Values>
std::string make_job_target(const std::string& name, fmt::format_string<Values...> suffix,
                            Values&&... values) {
  validate_job_name(name);
  return "/v1/jobs/" + name + fmt::format(suffix, std::forward<Values>(values)...);
}

json request_json(FailoverTransport& transport, const ApiRequest& request) {
  return json::parse(view_as_text(transport.send_request(request)));
}

std::string format_expectations(const SubmittedInput& input) {
  std::string query;
  if (input.digest) query += "&expect_input_digest=" + format_digest(*input.digest);
  if (input.symbol_hash) query += "&expect_symbol_hash=" + *input.symbol_hash;
  return query;
}

}  // namespace

ApiClient::ApiClient(const ClientConfig& config, RetryPolicy policy)
    : transport_(std::make_unique<FailoverTransport>(config, std::move(policy))) {}

ApiClient::~ApiClient() = default;

JobId ApiClient::find_job_id(const std::string& name) try {
  return get_status(name).at("job_id");
} catch (const JobNotFoundError&) {
  return 0;
}

void ApiClient::create_job(const std::string& name, JobId job_id) {
  for (JobId replaced_job_id = find_job_id(name);;) {
    try {
      request_json(*transport_, {"POST", make_job_target(name, "/create?job_id={}&replaced_job_id={}", job_id,
                                                         replaced_job_id)});
      return;
    } catch (const JobConflictError&) {
      const JobId current_job_id = find_job_id(name);
      if (std::exchange(replaced_job_id, current_job_id) == current_job_id) throw;
    }
  }
}

PartCheckResult ApiClient::check_parts(const std::string& name, JobId job_id, const PartCheck& check) {
  json result = request_json(*transport_, {"POST", make_job_target(name, "/checks?job_id={}", job_id),
                                           view_as_bytes(add_legacy_fields(check).dump())});
  result.emplace("protocol_version", result.contains("piece_version") ? ProtocolVersion::kRelease050
                                                                      : ProtocolVersion::kRelease040);
  result.emplace("has_unreadable_symbols", false);
  result.emplace("unreadable_parts", json::array());
  result["piece_version"] =
      std::min(result.value("piece_version", PieceVersion::kLegacy), PieceVersion::kCurrent);
  return result;
}

UploadSession ApiClient::begin_upload(const std::string& name, const PartRange& part, JobId job_id) {
  const std::string target = make_job_target(name, "/uploads?job_id={}&checked=1", job_id);
  return request_json(*transport_, {"POST", target, view_as_bytes(json(part).dump())});
}

SegmentReceipt ApiClient::store_segment(const std::string& name, JobId job_id, const PartRange& part,
                                        std::uint64_t checksum, ByteSpan segment) {
  std::string target = make_job_target(
      name,
      "/segments?job_id={}&state_count={}&symbol_count={}&start_state={}&first_state={}&row_count={}"
      "&checksum={}",
      job_id, part.shape.state_count, part.shape.symbol_count, part.shape.start_state, part.first_state,
      part.row_count, checksum);
  if (part.is_shard())
    target += fmt::format("&start_id={}&flags={:d}", part.shard_shape.start_id,
                          part.shard_shape.allows_missing_transitions);
  return request_json(*transport_, {.method = "POST", .target = target, .body = segment, .is_bulk = true});
}

void ApiClient::store_symbols(const std::string& name, JobId job_id, const JobSymbols& symbols) {
  request_json(*transport_,
               {"POST", make_job_target(name, "/symbols?job_id={}&hash={}", job_id, symbols.hash),
                view_as_bytes(symbols.content)});
}

JobSymbols ApiClient::get_symbols(const std::string& name, JobId job_id) {
  return request_json(*transport_, {"GET", make_job_target(name, "/symbols?job_id={}", job_id)});
}

void ApiClient::finish_parts(const std::string& name, const FinishOptions& options,
                             const std::vector<FinishedPart>& parts) {
  std::string target = make_job_target(name, "/parts?job_id={}&current_client={:d}", options.job_id,
                                       options.is_current_client);
  if (options.digest) target += "&digest=" + format_digest(*options.digest);
  if (!options.symbol_hash.empty()) target += "&symbol_hash=" + options.symbol_hash;
  if (options.result_digest) target += "&result_digest=" + format_digest(*options.result_digest);
  if (const auto& input = options.submission)
    target += fmt::format("&submission=1&has_job_id={:d}{}", input->has_job_id, format_expectations(*input));
  request_json(*transport_, {"POST", target, view_as_bytes(json(parts).dump())});
}

std::vector<PartRange> ApiClient::list_parts(const std::string& name) {
  constexpr std::size_t kPageSize = 4096;
  std::vector<PartRange> parts;
  for (;;) {
    const StateNumber first_state = parts.empty() ? 0 : parts.back().get_end_state();
    const json page = request_json(
        *transport_,
        {"GET", make_job_target(name, "/parts?first_state={}&limit={}", first_state, kPageSize)});
    for (const json& part : page) parts.push_back(part);
    if (page.size() < kPageSize) return parts;
  }
}

void ApiClient::record_refusal(const std::string& name, JobId job_id, const Refusal& refusal) {
  // The reason may have a path that is not UTF-8.
  const std::string body =
      json(refusal).dump(-1, ' ', /*ensure_ascii=*/false, json::error_handler_t::replace);
  request_json(
      *transport_,
      {"POST", make_job_target(name, "/refusals?job_id={}&submission={:d}", job_id, refusal.is_submission),
       view_as_bytes(body)});
}

json ApiClient::submit_job(const std::string& name, const SubmitOptions& options) {
  const auto jump_mode =
      std::ranges::find(get_jump_modes(), options.jump_mode, [](const auto& mode) { return mode.second; });
  std::string target = make_job_target(
      name, "/submit?job_id={}&observed_job_id={}&workers={}&jumps={}&priority={}", options.job_id,
      options.observed_job_id, options.worker_count, jump_mode->first, options.priority);
  if (options.changes_priority) target += "&change_priority=1";
  if (options.min_id_width == IdWidth::k64) target += "&id_bits=64";
  return request_json(*transport_, {"POST", target + format_expectations(options.get_input())});
}

json ApiClient::get_status(const std::string& name) {
  return request_json(*transport_, {"GET", make_job_target(name, "")});
}

json ApiClient::wait_for_status(const std::string& name, std::int64_t revision,
                                std::chrono::milliseconds timeout) {
  return request_json(*transport_, {"GET", make_job_target(name, "/wait?revision={}&timeout_ms={}", revision,
                                                           timeout.count())});
}

json ApiClient::list_jobs() { return request_json(*transport_, {"GET", "/v1/jobs"}); }

json ApiClient::cancel_job(const std::string& name, JobId job_id) {
  return request_json(*transport_, {"POST", make_job_target(name, "/cancel?job_id={}", job_id)});
}

void ApiClient::delete_job(const std::string& name, JobId job_id) {
  request_json(*transport_, {"DELETE", make_job_target(name, "?job_id={}", job_id)});
}

void ApiClient::delete_fragments(JobId job_id) {
  request_json(*transport_, {"DELETE", fmt::format("/v1/fragments?job_id={}", job_id)});
}

std::vector<ResultPiece> ApiClient::read_result(const std::string& name, JobId job_id, ResultDataset dataset,
                                                StateNumber first_state, StateNumber end_state) {
  constexpr std::array kRouteNames = {"rows", "state-map", "state-ids", "label-table"};
  const std::string target =
      make_job_target(name, "/{}?job_id={}&first_state={}&end_state={}&piece_version={}",
                      kRouteNames.at(static_cast<std::size_t>(dataset)), job_id, first_state, end_state,
                      static_cast<unsigned>(PieceVersion::kCurrent));
  return decode_result_pieces(transport_->send_request({.method = "GET", .target = target, .is_bulk = true}));
}

json ApiClient::get_cluster_status() { return request_json(*transport_, {"GET", "/v1/cluster"}); }

void ApiClient::abort_requests() { transport_->abort_requests(); }

}  // namespace dfamin
