#pragma once

#include <deque>

#include "collective/rank_service.h"
#include "shard/piece_tasks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Each rank tries to steal from this many others, so as many can help a slow one.
inline constexpr Rank kMaxVictimCount = 8;

/// The tasks that a rank has not started. It takes them from the front, and other ranks steal from the back.
/// All ranks construct their queues in the same order, and pass an exchange before they destroy them.
class TaskQueue {
 public:
  /// A theft takes up to `theft_task_count` tasks.
  TaskQueue(Communicator& communicator, const TaskProcessor& processor, std::vector<PieceTask> tasks,
            std::size_t theft_task_count);

  std::size_t get_task_count() const;
  std::optional<PieceTask> take_task();

  /// Returns some ascending tasks of `victim`, possibly none, or nothing if its queue does not exist. One
  /// thread at a time may call it.
  std::optional<std::vector<PieceTask>> steal_tasks(Rank victim);

 private:
  struct TheftRequest {
    Rank thief;
    std::uint32_t sequence;  ///< Ascends, from 1.
  };

  /// The last reply to a thief. A request that a lost connection repeats must get the same tasks.
  struct Theft {
    std::uint32_t sequence = 0;
    Bytes reply;
  };

  Bytes answer_thief(TheftRequest request);

  const TaskProcessor& processor_;
  std::size_t theft_task_count_;
  TheftRequest last_request_;
  mutable std::mutex mutex_;  ///< Guards `tasks_` and `thefts_`.
  std::deque<PieceTask> tasks_;
  std::map<Rank, Theft> thefts_;
  RankService service_;  ///< Last, because its handler uses the other members.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
