#pragma once

#include <functional>
#include <vector>

#include "storage/fragment_record.h"

namespace dfamin::storage {

/// How a reader expects a holder to respond, from best to worst.
enum class HolderHealth : std::uint8_t {
  kGood,
  kSlow,       ///< A read has recently failed on it or been hedged against it.
  kUnhealthy,  ///< According to the membership.
  kStalled,    ///< A call of this node is overdue.
  kSilent,     ///< Both of those.
  kExcluded,   ///< It is never asked.
};

/// One range of one fragment, and the ways to get it: directly from a holder, or by reconstruction from the
/// same range of `data_count` other fragments. Does no I/O.
class RangeRead {
 public:
  enum class SourceState : std::uint8_t { kUntried, kPending, kReceived, kFailed };

  struct Source {
    NodeId node = 0;
    std::uint8_t fragment_index = 0;
    SourceState state = SourceState::kUntried;
    SharedBytes bytes;
  };

  explicit RangeRead(const FragmentRange& range) : range_(range) {}

  /// Adds the holders that `placement` names, and lets the failed sources be tried again. The order of
  /// preference starts with `reader` and differs between readers, which spreads the load of a hot segment.
  void refresh_sources(const PlacementLog& placement, NodeId reader);

  /// Returns the indexes of the cheapest sources that suffice and avoid the least healthy holders, or nothing
  /// if too many have failed.
  std::vector<std::size_t> select_sources(const std::function<HolderHealth(NodeId)>& get_health,
                                          HolderHealth worst_health) const;

  /// Completes the read if the received sources suffice.
  void receive_bytes(std::size_t source_index, SharedBytes bytes);

  const FragmentRange& get_range() const { return range_; }
  /// Requires an incomplete read.
  Source& get_source(std::size_t index) { return sources_[index]; }
  bool is_complete() const { return result_.owner != nullptr; }
  const SharedBytes& get_result() const { return result_; }

 private:
  bool is_direct(const Source& source) const;
  /// Returns one direct source, else `data_count` sources of distinct fragments, else nothing.
  std::vector<std::size_t> find_sufficient_sources(
      const std::function<bool(const Source&)>& is_eligible) const;

  FragmentRange range_;
  std::vector<Source> sources_;
  SharedBytes result_;
};

}  // namespace dfamin::storage
