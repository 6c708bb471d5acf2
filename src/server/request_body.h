// Parses JSON request bodies in bounded memory. All functions throw InvalidInputError.
#pragma once

#include "api/upload_types.h"
#include "base/buffer.h"

namespace dfamin {

[[noreturn]] void reject_body(std::string_view reason);

/// Returns false for an object, at the given depth, that it has consumed and that the document must omit.
using ObjectFilter = std::function<bool(int depth, nlohmann::json& object)>;

/// Limits the depth, and the values and the text that `keep_object` has not consumed.
nlohmann::json parse_document(ByteSpan body, const ObjectFilter& keep_object = {});

template <typename Value>
Value convert_document(const nlohmann::json& document) {
  try {
    auto value = document.get<Value>();
    // The conversion silently narrows numbers.
    if (nlohmann::json(value) != document) reject_body("it has an unknown field or a number out of range");
    return value;
  } catch (const nlohmann::json::exception& error) {
    reject_body(error.what());
  }
}

template <typename Value>
Value parse_body(ByteSpan body) {
  return convert_document<Value>(parse_document(body));
}

/// Converts one receipt or part at a time, because a document takes many times the memory of its text.
std::vector<FinishedPart> parse_part_list(Bytes body);

}  // namespace dfamin
