#pragma once

#include "refine/paths/links.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A PathLink of a graph with cycles. `make_empty(node)` returns the path of no nodes that leads to `node`.
template <typename Link>
concept CyclicPathLink = PathLink<Link> && requires(StateId node) {
  { Link::make_empty(node) } -> std::same_as<Link>;
};

/// A link that closes a cycle as soon as it has passed around it, whatever its length.
///
/// The path is split at its *leader*, its least node. If two consecutive paths have the same leader, the part
/// between its two occurrences is a cycle.
template <CyclicPathLink Link>
struct CycleLink {
  static CycleLink wrap_link(StateId node, Link link) {
    if (link.is_final()) return {0, {}, link};
    const StateId next = std::exchange(link.next, 0);
    return {next, Link::make_empty(node), link};
  }

  bool is_final() const { return tail.is_final(); }

  void append_path(const CycleLink& suffix) {
    if (suffix.is_final()) {
      tail.append_path(suffix.tail);
      return finish_path();
    }
    const StateId leader = head.next;
    tail.append_path(suffix.head);
    next = suffix.next;
    if (suffix.head.next == leader) {
      tail.close_cycle();
      finish_path();
    } else if (suffix.head.next < leader) {
      head.append_path(std::exchange(tail, suffix.tail));
    } else {
      tail.append_path(suffix.tail);
    }
    if (!is_final()) tail.next = 0;
  }

  void close_cycle() {
    tail.append_path(head);
    tail.close_cycle();
    finish_path();
  }

  void finish_path() {
    head.append_path(tail);
    *this = {0, {}, head};
  }

  PackedId next;
  Link head;  ///< Up to the leader, which is its `next`. Zeros take no bytes in a message.
  Link tail;  ///< From the leader on, with an unused `next`. The whole path once that is final.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
