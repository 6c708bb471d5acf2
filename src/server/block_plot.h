#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "server/markup.h"

namespace dfamin {

/// Pairs of a round and the block count after it, in order of rounds.
using BlockHistory = std::vector<std::pair<std::uint64_t, std::uint64_t>>;

/// Returns an SVG line chart of `history`.
Markup render_block_plot(const BlockHistory& history);

}  // namespace dfamin
