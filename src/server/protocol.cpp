#include "server/protocol.h"

#include <xxhash.h>

namespace dfamin {
namespace {

template <typename Error>
bool has_type(const std::exception& error) {
  return dynamic_cast<const Error*>(&error) != nullptr;
}

}  // namespace

unsigned get_http_status(const std::exception& error) {
  if (has_type<HttpError>(error)) return static_cast<const HttpError&>(error).get_status();
  if (has_type<JobNotFoundError>(error)) return http_status::kNotFound;
  if (has_type<JobConflictError>(error)) return http_status::kConflict;
  if (has_type<InvalidInputError>(error)) return http_status::kBadRequest;
  if (has_type<JobRefusedError>(error)) return http_status::kUnprocessableContent;
  if (has_type<UnavailableError>(error) || has_type<AbortedError>(error)) {
    return http_status::kServiceUnavailable;
  }
  return http_status::kInternalServerError;
}

void throw_http_error(unsigned status, const std::string& message) {
  switch (status) {
    case http_status::kNotFound:
      throw JobNotFoundError(message);
    case http_status::kConflict:
      throw JobConflictError(message);
    case http_status::kBadRequest:
      throw InvalidInputError(message);
    case http_status::kUnprocessableContent:
      throw JobRefusedError(message);
    default:
      throw HttpError(status, message);
  }
}

Bytes encode_result_pieces(std::span<const Piece> pieces) {
  SegmentBuilder builder;
  for (const Piece& piece : pieces)
    builder.add_piece(piece.first_state, piece.row_count, piece.encoded.bytes);
  Bytes encoded = builder.take_segment();
  const std::uint64_t checksum = XXH3_64bits(encoded.data(), encoded.size());
  encoded.reserve(encoded.size() + sizeof checksum);
  encoded.append(std::as_bytes(std::span(&checksum, 1)));
  return encoded;
}

std::vector<Piece> decode_result_pieces(Bytes encoded) {
  const auto owner = std::make_shared<const Bytes>(std::move(encoded));
  ByteReader reader(*owner);
  const ByteSpan segment = reader.read_bytes(owner->size() - std::min(owner->size(), sizeof(std::uint64_t)));
  if (reader.read_value<std::uint64_t>() != XXH3_64bits(segment.data(), segment.size())) {
    throw CorruptDataError("downloaded pieces do not match their checksum");
  }
  std::vector<Piece> pieces = parse_segment({owner, segment});
  if (pieces.empty()) throw CorruptDataError("a result response has no pieces");
  return pieces;
}

}  // namespace dfamin
