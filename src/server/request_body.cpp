#include "server/request_body.h"

#include <fmt/core.h>

#include <boost/iterator/transform_iterator.hpp>

#include "base/errors.h"
#include "base/serialization.h"

namespace dfamin {
namespace {

using nlohmann::json;

constexpr int kMaxDepth = 8;
/// About twice those of a part with kMaxMemberCount members.
constexpr std::size_t kMaxValueCount = 16 * kMaxMemberCount;
/// The parser keeps several copies of a token and of the white space before it.
constexpr std::size_t kMaxTokenSize = 128 << 10;

}  // namespace

void reject_body(std::string_view reason) {
  throw InvalidInputError(fmt::format("invalid request body: {:.200}", reason));
}

json parse_document(ByteSpan body, const ObjectFilter& keep_object) {
  std::size_t token_size = 0;
  const auto count_character = [&](char character) {
    if (++token_size > kMaxTokenSize) reject_body(fmt::format("a token exceeds {} bytes", kMaxTokenSize));
    return character;
  };
  std::size_t value_count = 0;
  std::array<std::size_t, kMaxDepth + 1> counts_before_object{};
  const auto handle_event = [&](int depth, json::parse_event_t event, json& parsed) {
    using Event = json::parse_event_t;
    if (depth > kMaxDepth) reject_body(fmt::format("its depth exceeds {}", kMaxDepth));
    // The parser's copies begin anew only at a string or a number.
    if (parsed.is_string() || parsed.is_number()) token_size = 0;
    if (event == Event::object_start) counts_before_object.at(depth) = value_count;
    if (event == Event::object_end && keep_object && !keep_object(depth, parsed)) {
      value_count = counts_before_object.at(depth);
      return false;
    }
    if (event != Event::key && event != Event::object_end && event != Event::array_end &&
        ++value_count > kMaxValueCount)
      reject_body(fmt::format("an element has over {} values", kMaxValueCount));
    return true;
  };
  const std::string_view text = view_as_text(body);
  try {
    return json::parse(boost::make_transform_iterator(text.begin(), count_character),
                       boost::make_transform_iterator(text.end(), count_character), handle_event);
  } catch (const json::exception& error) {
    reject_body(error.what());
  }
}

std::vector<FinishedPart> parse_part_list(Bytes body) {
  constexpr int kPartDepth = 1;
  constexpr int kReceiptDepth = 3;
  std::vector<FinishedPart> parts;
  std::vector<SegmentReceipt> receipts;
  const json remainder = parse_document(std::exchange(body, {}), [&](int depth, json& object) {
    if (depth == kReceiptDepth && object.contains("token")) {
      receipts.push_back(convert_document<SegmentReceipt>(object));
    } else if (depth == kPartDepth) {
      parts.push_back(convert_document<FinishedPart>(object));
      parts.back().receipts = std::exchange(receipts, {});
    } else {
      return true;
    }
    return false;
  });
  if (remainder != json::array()) reject_body("expected an array of parts");
  return parts;
}

}  // namespace dfamin
