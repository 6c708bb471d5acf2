#pragma once

#include "verify/state_array.h"

namespace dfamin::verify {

struct AncestorNode;

/// The birth and parent of each output state in two bytes. Automata with random targets have few splits, so
/// this table stays in the cache where the nodes do not. Requires Context::is_shared.
class OriginTable {
 public:
  /// What the children of a split have in common.
  struct alignas(8) Origin {
    std::uint32_t birth;
    StateId parent;

    bool operator==(const Origin&) const = default;
  };

  /// The code of a state that is not in the table.
  static constexpr std::uint16_t kNoCode = 0;

  /// Collective. Returns null if the rows have too few patches to repay the work, or if many states get no
  /// code.
  static std::unique_ptr<OriginTable> try_build(const Context& context, std::span<const AncestorNode> nodes);

  /// Collective. Leaves the codes uninitialized.
  explicit OriginTable(const Context& context);

  std::span<const std::uint16_t> get_codes() const { return codes_.get_values(); }  ///< By output state.
  std::span<const Origin> get_origins() const { return origins_.get_values(); }     ///< By code.

 private:
  std::uint16_t insert_origin(Origin origin);

  StateArray<std::uint16_t> codes_;
  StateArray<Origin> origins_;  ///< Direct-mapped. An unused element is zero.
};

}  // namespace dfamin::verify
