#pragma once

#include <absl/functional/function_ref.h>

#include "base/sort.h"
#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// The positions of a table whose pieces are spread over the ranks. A rank holds the items of its pieces in
/// one array, in ascending order.
class SortedTable {
 public:
  /// A position below 2^40, and 33 bits that mean something to its owner.
  struct Request {
    std::uint64_t position;
    std::uint64_t detail;
  };

  /// Returns the item of an index of this rank's array, as a sequence that compares lexicographically.
  using KeyReader = absl::FunctionRef<void(std::size_t index, Buffer<std::uint64_t>& key)>;

  /// Collective. Checks that the ascending `pieces` of all ranks have each position below `size` once, and
  /// that the items strictly ascend. `name` is for messages.
  SortedTable(const Shard& shard, std::span<const PieceLocation> pieces, std::uint64_t size,
              KeyReader read_key, const char* name);

  /// Collective. Returns `answer(index, detail)` of the owner of each request. Requires positions below the
  /// size. Replaces `counter` by its sum over all ranks.
  template <typename Reply>
  Buffer<Reply> fetch_replies(std::span<const Request> requests, const auto& answer,
                              std::uint64_t& counter) const {
    const Outbox<std::uint32_t> indexes = route_requests(requests);
    Outbox<Request> outbox(indexes.size());
    for (Rank rank = 0; rank < indexes.size(); ++rank) {
      for (const std::uint32_t index : indexes[rank]) outbox[rank].push_back(requests[index]);
    }
    Delivery<Request> delivery = exchange_records(communicator_, outbox, {.summary = {counter}});
    counter = sum_summaries(delivery.summaries, 0);
    Outbox<Reply> answers(indexes.size());
    for (Rank rank = 0; rank < indexes.size(); ++rank) {
      for (const Request& request : std::exchange(delivery.messages[rank], {}))
        answers[rank].push_back(answer(find_index(request.position), request.detail));
    }
    answers = exchange_records(communicator_, answers).messages;
    Buffer<Reply> replies(requests.size());
    for (Rank rank = 0; rank < indexes.size(); ++rank) {
      if (answers[rank].size() != indexes[rank].size()) throw CorruptDataError("a reply has a wrong size");
      for (std::size_t offset = 0; offset < indexes[rank].size(); ++offset)
        replies[indexes[rank][offset]] = answers[rank][offset];
    }
    return replies;
  }

 private:
  struct PieceOwner {
    std::uint64_t end_position;
    std::uint64_t rank;
  };
  struct OwnedPiece {
    StateRange positions;
    std::size_t first_index;
  };

  /// Returns the indexes of the requests to each rank, by ascending position.
  Outbox<std::uint32_t> route_requests(std::span<const Request> requests) const;
  std::size_t find_index(std::uint64_t position) const;

  Communicator& communicator_;
  Buffer<PieceOwner> owners_;
  Buffer<OwnedPiece> owned_pieces_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
