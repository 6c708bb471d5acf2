#pragma once

#include <algorithm>
#include <span>

#include "collective/collectives.h"
#include "rows/ids.h"
#include "shard/placement.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The requests for a list of keys. Each key is requested once, so a hot key costs its owner one request per
/// rank. The requests ascend with their keys, which minimizes their encoded size and that of the replies.
class LookupPlan {
 public:
  struct Bound {
    LocalIndex index;
    PackedId value;
  };

  /// `locate(key)` returns the StateLocation of a key.
  template <typename Locate>
  LookupPlan(Rank rank_count, std::span<const StateId> keys, Locate locate) : LookupPlan(rank_count, keys) {
    for (std::uint32_t request = 0; request < keys_.size(); ++request) {
      const StateLocation owner = locate(keys_[request]);
      local_indexes_[request] = owner.index;
      if (runs_.empty() || runs_.back().owner != owner.rank) runs_.push_back({owner.rank, request, request});
      ++runs_.back().end;
    }
  }

  /// Returns get_requested_keys and get_request_indexes of a plan for `keys`.
  static std::pair<Buffer<StateId>, Buffer<std::uint32_t>> deduplicate_keys(std::span<const StateId> keys) {
    LookupPlan plan(/*rank_count=*/0, keys);
    return {std::move(plan.keys_), std::move(plan.request_indexes_)};
  }

  /// The key of each request, ascending.
  std::span<const StateId> get_requested_keys() const { return keys_; }

  /// For each of the original keys, the index of its request.
  std::span<const std::uint32_t> get_request_indexes() const { return request_indexes_; }

  /// Returns `make_message(local_index, request)` for each request, by owner.
  template <typename MakeMessage>
  auto make_messages(MakeMessage make_message) const {
    std::vector<std::size_t> counts(rank_count_);
    for (const Run run : runs_) counts[run.owner] += run.end - run.begin;
    Outbox<decltype(make_message(LocalIndex{}, 0))> outbox(counts.begin(), counts.end());
    for (std::size_t index = runs_.size(); index-- > 0;) {
      const Run run = runs_[index];
      auto* message = &outbox[run.owner][counts[run.owner] -= run.end - run.begin];
      for (std::uint32_t request = run.begin; request < run.end; ++request)
        *message++ = make_message(local_indexes_[request], request);
    }
    return outbox;
  }

  /// Each of `replies` has one element per request to that owner. Returns those by request.
  template <typename Reply>
  Buffer<Reply> merge_replies(const Outbox<Reply>& replies) const {
    Buffer<Reply> merged(keys_.size());
    std::vector<std::size_t> counts(rank_count_);
    for (const Run run : runs_) {
      std::copy_n(&replies[run.owner][counts[run.owner]], run.end - run.begin, &merged[run.begin]);
      counts[run.owner] += run.end - run.begin;
    }
    return merged;
  }

  /// Collective: one exchange. Lowers the owner's element of `values` for each original key to its element of
  /// `bounds`, unless it is lower. Returns the bounds that this rank has received, in the order of requests.
  Outbox<Bound> lower_values(Communicator& communicator, std::span<const StateId> bounds,
                             std::span<StateId> values) const;

 private:
  /// The requests [`begin`, `end`), which have one owner.
  struct Run {
    Rank owner;
    std::uint32_t begin;
    std::uint32_t end;
  };

  LookupPlan(Rank rank_count, std::span<const StateId> keys);

  /// `values` has an element for each of the original keys. Returns their minimum for each request.
  Buffer<StateId> find_minimums(std::span<const StateId> values) const;

  Rank rank_count_;
  Buffer<std::uint32_t> request_indexes_;
  Buffer<StateId> keys_;
  Buffer<LocalIndex> local_indexes_;
  Buffer<Run> runs_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
