#pragma once

#include "refine/search/saved_progress.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Keeps the links of one pointer jumping in JumpProgress::links. Each link summarizes a real path after
/// every step, so the next epoch can start from them on any placement.
class SavedLinks {
 public:
  /// Does nothing unless `is_resumed`. Otherwise the checkpoint must lead the next epoch to the same
  /// pointer jumping, before any other of this `kind`. Saved links of another kind belong to a later stage,
  /// and are not replaced.
  SavedLinks(const RefineContext& context, LinkKind kind, bool is_resumed)
      : context_(context),
        kind_(kind),
        is_enabled_(is_resumed && (progress_.link_kind == LinkKind::kNone || progress_.link_kind == kind)),
        timer_(context, /*is_resumed=*/true) {}

  /// Collective. Calls `follow_links(links)` with the saved links, or else with those of `make_links()`, and
  /// returns them.
  template <Serializable Link>
  Buffer<Link> resume_links(auto make_links, auto follow_links) {
    Buffer<Link> links = is_enabled_ && progress_.link_kind == kind_
                             ? read_column<Link>(context_.shard, progress_.links)
                             : make_links();
    follow_links(links);
    if (is_enabled_) {
      progress_.links.clear();
      progress_.link_kind = LinkKind::kNone;
    }
    return links;
  }

  /// Collective. Returns false only if no rank `has_states`. Such a step must not be saved, because each
  /// epoch would begin by repeating that save.
  bool begin_step(bool has_states) {
    if (!is_enabled_) return true;
    const std::vector<Summary> summaries = exchange_summaries(
        context_.shard.communicator, {has_states ? 1U : 0U, timer_.poll_timer() ? 1U : 0U});
    is_save_due_ |= sum_summaries(summaries, 1) != 0;
    return sum_summaries(summaries, 0) != 0;
  }

  /// Collective. Follows the step.
  template <Serializable Link>
  void save_if_due(const Buffer<Link>& links) {
    if (!std::exchange(is_save_due_, false)) return;
    progress_.link_kind = kind_;
    save_column<Link>(context_, links, progress_.links);
  }

 private:
  const RefineContext& context_;
  JumpProgress& progress_ = context_.checkpoint.jump_progress;
  LinkKind kind_;
  bool is_enabled_;
  bool is_save_due_ = false;
  SaveTimer timer_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
