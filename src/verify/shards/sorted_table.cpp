#include "verify/shards/sorted_table.h"

#include "verify/failure_propagation.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

using Key = Buffer<std::uint64_t>;

struct PieceBounds {
  Rank rank = 0;
  StateRange positions;
  Key first_key;
  Key last_key;
};

void require_ascending(const Key& previous, const Key& key, const char* name, std::uint64_t position) {
  if (!std::ranges::lexicographical_compare(previous, key))
    fail_check("the {} do not ascend at position {}", name, position);
}

std::vector<PieceBounds> gather_bounds(Communicator& communicator, Bytes encoded) {
  std::vector<PieceBounds> bounds;
  for (Rank rank = 0; const Bytes& message : communicator.gather_bytes(std::move(encoded))) {
    for (ByteReader reader(message); !reader.get_remaining().empty();)
      bounds.push_back(
          {rank, reader.read_value<StateRange>(), reader.read_array<Key>(), reader.read_array<Key>()});
    ++rank;
  }
  std::ranges::sort(bounds, {}, [](const PieceBounds& piece) { return piece.positions.first_state; });
  return bounds;
}

}  // namespace

SortedTable::SortedTable(const Shard& shard, std::span<const PieceLocation> pieces, std::uint64_t size,
                         KeyReader read_key, const char* name)
    : communicator_(shard.communicator) {
  ByteWriter writer;
  Key key;
  Key previous;
  for (std::size_t index = 0; const PieceLocation& piece : pieces) {
    owned_pieces_.push_back({{piece.first_state, piece.row_count}, index});
    writer.write_value(owned_pieces_.back().positions);
    read_key(index++, key);
    writer.write_array(key);
    for (std::uint64_t offset = 1; offset < piece.row_count; ++offset) {
      previous.swap(key);
      read_key(index++, key);
      require_ascending(previous, key, name, piece.first_state + offset);
    }
    writer.write_array(key);
  }

  std::uint64_t end_position = 0;
  previous.clear();
  for (PieceBounds& piece : gather_bounds(communicator_, writer.take_bytes())) {
    if (piece.positions.first_state != end_position)
      fail_check("the {} have a gap or an overlap at position {}", name, end_position);
    require_ascending(previous, piece.first_key, name, end_position);
    previous = std::move(piece.last_key);
    end_position = piece.positions.get_end_state();
    owners_.push_back({end_position, piece.rank});
  }
  if (shard.rank == 0 && end_position != size)
    fail_check("the {} have {} positions, expected {}", name, end_position, size);
  owners_ = broadcast_records(communicator_, std::move(owners_));
}

Outbox<std::uint32_t> SortedTable::route_requests(std::span<const Request> requests) const {
  Buffer<SortKey<std::uint64_t, std::uint32_t>> keys(requests.size());
  for (std::size_t index = 0; index < requests.size(); ++index)
    keys[index] = {requests[index].position, narrow_cast(index)};
  sort_keys(keys);
  Outbox<std::uint32_t> indexes(communicator_.get_rank_count());
  const PieceOwner* owner = owners_.begin();
  for (const auto key : keys) {
    while (owner != owners_.end() && owner->end_position <= key.get_high()) ++owner;
    if (owner == owners_.end()) fail_check("position {} is in no table", key.get_high());
    indexes[owner->rank].push_back(key.get_low());
  }
  return indexes;
}

std::size_t SortedTable::find_index(std::uint64_t position) const {
  const auto* piece = std::ranges::upper_bound(
      owned_pieces_, position, {}, [](const OwnedPiece& owned) { return owned.positions.get_end_state(); });
  if (piece == owned_pieces_.end() || !piece->positions.contains_state(position))
    fail_check("a request for position {} has reached a wrong rank", position);
  return piece->first_index + (position - piece->positions.first_state);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
