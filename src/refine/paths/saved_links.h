#pragma once

#include "refine/paths/follow_paths.h"
#include "refine/search/saved_progress.h"
#include "refine/spilled_arrays.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Like the other follow_paths, for a link of each state.
template <PathLink Link>
void follow_paths(const RefineContext& context, Buffer<Link>& links) {
  follow_paths(NodeLayout(context.shard),
               PathLimits::choose_limits(context.shard, context.options.batch_record_count), links);
}

/// Collective. Like that, but in place if a rank is short of memory.
template <PathLink Link>
void follow_paths_within_budget(const RefineContext& context, Buffer<Link>& links) {
  constexpr std::uint64_t kBytesPerState = 72;
  const Shard& shard = context.shard;
  if (!is_true_on_any_rank(shard.communicator, lacks_memory(shard, kBytesPerState)))
    return follow_paths(context, links);
  follow_paths_in_place(NodeLayout(shard),
                        PathLimits::choose_limits(shard, context.options.batch_record_count), links,
                        /*finish_step=*/[] {});
}

/// Collective. Returns the result of follow_paths for the links of `make_links()`.
///
/// If `is_resumed`, it saves its links in JumpProgress::links, and continues from those of an earlier epoch.
/// Each summarizes a real path, so that works on any placement. The checkpoint must lead the next epoch to
/// the same call, before any other of this `kind`. Saved links of another kind belong to a later stage, and
/// are not replaced.
template <PathLink Link>
Buffer<Link> follow_saved_paths(const RefineContext& context, LinkKind kind, bool is_resumed,
                                auto make_links) {
  const Shard& shard = context.shard;
  JumpProgress& progress = context.checkpoint.jump_progress;
  if (!is_resumed || (progress.link_kind != LinkKind::kNone && progress.link_kind != kind)) {
    Buffer<Link> links = make_links();
    follow_paths_within_budget(context, links);
    return links;
  }
  Buffer<Link> links = progress.link_kind == kind ? read_column<Link>(shard, progress.links) : make_links();
  SaveTimer timer(context, /*is_resumed=*/true);
  // A step without a change is not saved, because each epoch would begin by repeating that save.
  follow_paths_in_place(NodeLayout(shard),
                        PathLimits::choose_limits(shard, context.options.batch_record_count), links,
                        /*finish_step=*/[&] {
                          if (!is_true_on_any_rank(shard.communicator, timer.poll_timer())) return;
                          progress.link_kind = kind;
                          save_column<Link>(context, links, progress.links);
                        });
  progress.links.clear();
  progress.link_kind = LinkKind::kNone;
  return links;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
