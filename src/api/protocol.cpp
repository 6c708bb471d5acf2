#include "api/protocol.h"

#include <fmt/core.h>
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

Bytes encode_result_pieces(std::span<const ResultPiece> pieces) {
  SegmentBuilder builder;
  Buffer<std::uint64_t> digests;
  for (const ResultPiece& piece : pieces) {
    builder.add_piece(piece.first_state, piece.row_count, piece.encoded.bytes);
    digests.push_back(piece.digest);
  }
  ByteWriter writer;
  writer.write_value<std::uint64_t>(0);
  writer.write_array(digests);
  writer.write_bytes(builder.take_segment());
  Bytes encoded = writer.take_bytes();
  const std::uint64_t checksum =
      XXH3_64bits(encoded.data() + sizeof checksum, encoded.size() - sizeof checksum);
  std::memcpy(encoded.data(), &checksum, sizeof checksum);
  return encoded;
}

std::vector<ResultPiece> decode_result_pieces(Bytes encoded) {
  const auto owner = std::make_shared<const Bytes>(std::move(encoded));
  ByteReader reader(*owner);
  const auto checksum = reader.read_value<std::uint64_t>();
  if (checksum != XXH3_64bits(reader.get_remaining().data(), reader.get_remaining().size())) {
    throw CorruptDataError("downloaded pieces do not match their checksum");
  }
  const auto digests = reader.read_array<Buffer<std::uint64_t>>();
  const std::vector<Piece> pieces = parse_segment({owner, reader.get_remaining()});
  if (pieces.empty() || pieces.size() != digests.size()) {
    throw CorruptDataError(
        fmt::format("a result response has {} pieces and {} digests", pieces.size(), digests.size()));
  }
  std::vector<ResultPiece> result(pieces.size());
  for (std::size_t index = 0; index < pieces.size(); ++index) result[index] = {pieces[index], digests[index]};
  return result;
}

}  // namespace dfamin
