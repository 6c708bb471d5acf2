#include "server/routes.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <optional>

#include "api/jump_mode.h"
#include "api/legacy_fields.h"
#include "api/protocol.h"
#include "automaton/digest.h"
#include "base/program_version.h"
#include "server/limits.h"
#include "server/metrics.h"
#include "server/request_body.h"
#include "server/status_page.h"

namespace dfamin {
namespace {

using nlohmann::json;

HttpResponse make_text_response(std::string content_type, std::string_view text) {
  return {.content_type = std::move(content_type), .body = Bytes(view_as_bytes(text))};
}

HttpResponse make_json_response(const json& value) {
  return make_text_response("application/json", value.dump(-1, ' ', false, json::error_handler_t::replace));
}

template <typename Integer>
Integer parse_parameter(const RouteRequest& request, const std::string& name,
                        std::optional<Integer> default_value = std::nullopt) {
  const auto found = request.query.find(name);
  if (found == request.query.end() && default_value) return *default_value;
  Integer value = 0;
  if (found == request.query.end() || !absl::SimpleAtoi(found->second, &value)) {
    throw InvalidInputError(fmt::format("query parameter {}: expected an integer from {} to {}", name,
                                        std::numeric_limits<Integer>::min(),
                                        std::numeric_limits<Integer>::max()));
  }
  return value;
}

/// For the routes that must never act on whichever job has the name.
JobId parse_job_id(const RouteRequest& request) {
  const auto job_id = parse_parameter<JobId>(request, "job_id");
  validate_job_id(job_id);
  return job_id;
}

bool parse_flag(const RouteRequest& request, const std::string& name) {
  return parse_parameter<std::uint32_t>(request, name, 0) != 0;
}

std::optional<std::uint64_t> parse_digest_parameter(const RouteRequest& request, const std::string& name) {
  const auto found = request.query.find(name);
  return found == request.query.end() ? std::nullopt : std::optional(parse_digest(found->second));
}

std::optional<std::string> find_parameter(const RouteRequest& request, const std::string& name) {
  const auto found = request.query.find(name);
  return found == request.query.end() ? std::nullopt : std::optional(found->second);
}

HttpResponse get_status_page(JobService& service, RouteRequest& request) {
  return make_text_response("text/html; charset=utf-8", render_status_page(service, request.query["job"]));
}

HttpResponse get_style_sheet(JobService& /*service*/, RouteRequest& /*request*/) {
  return make_text_response("text/css; charset=utf-8", get_status_style_sheet());
}

HttpResponse get_script(JobService& /*service*/, RouteRequest& /*request*/) {
  return make_text_response("text/javascript; charset=utf-8", get_status_script());
}

HttpResponse get_metrics(JobService& service, RouteRequest& /*request*/) {
  return make_text_response("text/plain; version=0.0.4; charset=utf-8",
                            format_metrics(service.collect_metrics()));
}

HttpResponse get_cluster_status(JobService& service, RouteRequest& /*request*/) {
  return make_json_response(service.get_cluster_status());
}

HttpResponse list_jobs(JobService& service, RouteRequest& /*request*/) {
  return make_json_response(service.list_jobs());
}

HttpResponse get_status(JobService& service, RouteRequest& request) {
  return make_json_response(service.get_status(request.job_name));
}

HttpResponse wait_for_status(JobService& service, RouteRequest& request) {
  const std::uint64_t max_timeout = kMaxLongPollTimeout.count();
  const std::chrono::milliseconds timeout(
      std::min(parse_parameter<std::uint64_t>(request, "timeout_ms", max_timeout), max_timeout));
  return make_json_response(
      service.wait_for_status(request.job_name, parse_parameter<std::int64_t>(request, "revision"), timeout));
}

HttpResponse create_job(JobService& service, RouteRequest& request) {
  std::optional<JobId> replaced_job_id;
  if (request.query.contains("replaced_job_id"))
    replaced_job_id = parse_parameter<JobId>(request, "replaced_job_id");
  return make_json_response(service.create_job(request.job_name, parse_job_id(request), replaced_job_id));
}

HttpResponse check_parts(JobService& service, RouteRequest& request) {
  const auto check = convert_document<PartCheck>(remove_legacy_fields(parse_document(request.body)));
  return make_json_response(add_legacy_fields(
      service.check_parts(request.job_name, parse_parameter<JobId>(request, "job_id", 0), check)));
}

HttpResponse begin_upload(JobService& service, RouteRequest& request) {
  if (!parse_flag(request, "checked")) {
    throw InvalidInputError(fmt::format(
        "clients before release 0.4.0 cannot upload (query parameter checked: expected 1); install dfamin {} "
        "on this client",
        get_program_version()));
  }
  return make_json_response(service.begin_upload(request.job_name, parse_body<PartRange>(request.body),
                                                 parse_parameter<JobId>(request, "job_id", 0)));
}

HttpResponse store_symbols(JobService& service, RouteRequest& request) {
  service.store_symbols(request.job_name, parse_job_id(request),
                        {request.query["hash"], std::string(view_as_text(request.body))});
  return make_json_response(json::object());
}

HttpResponse get_symbols(JobService& service, RouteRequest& request) {
  return make_json_response(service.get_symbols(request.job_name, parse_job_id(request)));
}

HttpResponse store_segment(JobService& service, RouteRequest& request) {
  PartRange part{.shape = {.state_count = parse_parameter<StateNumber>(request, "state_count"),
                           .symbol_count = parse_parameter<std::uint32_t>(request, "symbol_count"),
                           .start_state = parse_parameter<StateNumber>(request, "start_state")},
                 .first_state = parse_parameter<StateNumber>(request, "first_state"),
                 .row_count = parse_parameter<StateNumber>(request, "row_count")};
  if (request.query.contains("start_id")) {
    part.shard_shape = {part.shape.symbol_count, parse_parameter<std::uint32_t>(request, "state_count"),
                        parse_parameter<UserId>(request, "start_id"), parse_flag(request, "flags")};
  }
  return make_json_response(service.store_segment(request.job_name, parse_job_id(request), part,
                                                  parse_parameter<std::uint64_t>(request, "checksum"),
                                                  std::move(request.body)));
}

HttpResponse list_parts(JobService& service, RouteRequest& request) {
  const std::size_t limit =
      std::min(parse_parameter<std::size_t>(request, "limit", SIZE_MAX), kMaxPartCount + 1);
  const std::vector<PartRange> parts =
      service.list_parts(request.job_name, parse_parameter<StateNumber>(request, "first_state", 0), limit);
  if (parts.size() > kMaxPartCount)
    throw InvalidInputError(
        fmt::format("the job has over {} parts; list them with first_state and limit", kMaxPartCount));
  // A JSON value of the whole list would take ten times the memory of its text.
  std::string text = "[";
  for (const PartRange& part : parts) text.append(text.size() > 1 ? "," : "").append(json(part).dump());
  return make_text_response("application/json", text += ']');
}

HttpResponse finish_parts(JobService& service, RouteRequest& request) {
  FinishOptions options{.job_id = parse_job_id(request),
                        .digest = parse_digest_parameter(request, "digest"),
                        .symbol_hash = request.query["symbol_hash"],
                        .is_legacy_client = request.query.contains("upload_id"),
                        .result_digest = parse_digest_parameter(request, "result_digest"),
                        .is_current_client = parse_flag(request, "current_client")};
  if (parse_flag(request, "submission")) {
    options.submission = {parse_flag(request, "has_job_id"),
                          parse_digest_parameter(request, "expect_input_digest"),
                          find_parameter(request, "expect_symbol_hash")};
  }
  service.finish_parts(request.job_name, options, parse_part_list(std::move(request.body)));
  return make_json_response(json::object());
}

HttpResponse record_refusal(JobService& service, RouteRequest& request) {
  auto refusal = parse_body<Refusal>(request.body);
  refusal.is_submission = parse_flag(request, "submission");
  service.record_refusal(request.job_name, parse_parameter<JobId>(request, "job_id"), refusal);
  return make_json_response(json::object());
}

HttpResponse submit_job(JobService& service, RouteRequest& request) {
  const auto jump_mode = get_jump_modes().find(request.query.try_emplace("jumps", "auto").first->second);
  if (jump_mode == get_jump_modes().end()) {
    throw InvalidInputError("query parameter jumps: expected auto, off or forced");
  }
  const auto id_bits = parse_parameter<std::uint32_t>(request, "id_bits", 32);
  if (id_bits != 32 && id_bits != 64) throw InvalidInputError("query parameter id_bits: expected 32 or 64");
  const SubmitOptions options{.worker_count = parse_parameter<std::uint32_t>(request, "workers", 0),
                              .jump_mode = jump_mode->second,
                              .min_id_width = static_cast<IdWidth>(id_bits),
                              .priority = parse_parameter<std::int32_t>(request, "priority", 0),
                              .changes_priority = parse_flag(request, "change_priority"),
                              .job_id = parse_parameter<JobId>(request, "job_id", 0),
                              .observed_job_id = parse_parameter<JobId>(request, "observed_job_id", 0),
                              .expected_input_digest = parse_digest_parameter(request, "expect_input_digest"),
                              .expected_symbol_hash = find_parameter(request, "expect_symbol_hash"),
                              .is_legacy_client = parse_flag(request, "allow_unconfirmed_upload")};
  return make_json_response(service.submit_job(request.job_name, options));
}

HttpResponse cancel_job(JobService& service, RouteRequest& request) {
  return make_json_response(
      service.cancel_job(request.job_name, parse_parameter<JobId>(request, "job_id", 0)));
}

HttpResponse delete_job(JobService& service, RouteRequest& request) {
  service.delete_job(request.job_name, parse_parameter<JobId>(request, "job_id", 0));
  return make_json_response(json::object());
}

HttpResponse delete_fragments(JobService& service, RouteRequest& request) {
  service.delete_fragments(parse_job_id(request));
  return make_json_response(json::object());
}

template <ResultDataset kDataset>
HttpResponse read_result(JobService& service, RouteRequest& request) {
  constexpr auto kLegacyVersion = static_cast<std::uint32_t>(PieceVersion::kLegacy);
  const bool is_legacy =
      parse_parameter<std::uint32_t>(request, "piece_version", kLegacyVersion) <= kLegacyVersion;
  const std::vector<ResultPiece> pieces = service.read_result(
      request.job_name, parse_job_id(request), kDataset, parse_parameter<StateNumber>(request, "first_state"),
      parse_parameter<StateNumber>(request, "end_state"),
      is_legacy ? PieceVersion::kLegacy : PieceVersion::kCurrent);
  return {.content_type = "application/octet-stream", .body = encode_result_pieces(pieces)};
}

constexpr Route kRoutes[] = {
    {"GET", "/", get_status_page},
    {"GET", "/status.css", get_style_sheet},
    {"GET", "/status.js", get_script},
    {"GET", "/metrics", get_metrics},
    {"GET", "/v1/cluster", get_cluster_status},
    {"DELETE", "/v1/fragments", delete_fragments},
    {"GET", "/v1/jobs", list_jobs},
    {"GET", "/v1/jobs/{name}", get_status},
    {"DELETE", "/v1/jobs/{name}", delete_job},
    {"GET", "/v1/jobs/{name}/wait", wait_for_status, RequestClass::kLongPoll},
    {"POST", "/v1/jobs/{name}/create", create_job},
    {"POST", "/v1/jobs/{name}/checks", check_parts, RequestClass::kControl, kMaxSmallBodySize},
    {"POST", "/v1/jobs/{name}/uploads", begin_upload, RequestClass::kControl, kMaxSmallBodySize},
    {"POST", "/v1/jobs/{name}/segments", store_segment, RequestClass::kTransfer, kMaxSegmentBytes},
    {"GET", "/v1/jobs/{name}/parts", list_parts, RequestClass::kTransfer},
    {"GET", "/v1/jobs/{name}/symbols", get_symbols, RequestClass::kTransfer},
    {"POST", "/v1/jobs/{name}/symbols", store_symbols, RequestClass::kTransfer, kMaxSegmentBytes},
    {"POST", "/v1/jobs/{name}/parts", finish_parts, RequestClass::kControl, kMaxPartListSize},
    {"POST", "/v1/jobs/{name}/refusals", record_refusal, RequestClass::kControl, kMaxSmallBodySize},
    {"POST", "/v1/jobs/{name}/submit", submit_job},
    {"POST", "/v1/jobs/{name}/cancel", cancel_job},
    {"GET", "/v1/jobs/{name}/rows", read_result<ResultDataset::kRows>, RequestClass::kTransfer},
    {"GET", "/v1/jobs/{name}/state-map", read_result<ResultDataset::kStateMap>, RequestClass::kTransfer},
    {"GET", "/v1/jobs/{name}/state-ids", read_result<ResultDataset::kStateIds>, RequestClass::kTransfer},
    {"GET", "/v1/jobs/{name}/label-table", read_result<ResultDataset::kLabelTable>, RequestClass::kTransfer},
};

}  // namespace

std::span<const Route> get_routes() { return kRoutes; }

}  // namespace dfamin
