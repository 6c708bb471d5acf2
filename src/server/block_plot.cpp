#include "server/block_plot.h"

#include <algorithm>

#include "base/units.h"

namespace dfamin {
namespace {

// The plot area, in the units of the view box.
constexpr int kLeft = 60;
constexpr int kRight = 580;
constexpr int kTop = 10;
constexpr int kBottom = 240;
constexpr std::uint64_t kMaxIntervalCount = 6;

/// A linear axis from 0, with ticks at 1, 2 or 5 times a power of ten.
struct Axis {
  std::uint64_t step;
  std::uint64_t limit;

  int get_offset(std::uint64_t value, int length) const { return static_cast<int>(value * length / limit); }
};

Axis make_axis(std::uint64_t max_value) {
  for (std::uint64_t power = 1;; power *= 10) {
    for (const std::uint64_t step : {power, 2 * power, 5 * power}) {
      if (step * kMaxIntervalCount >= max_value) return {step, (max_value + step - 1) / step * step};
    }
  }
}

}  // namespace

Markup render_block_plot(const BlockHistory& history) {
  std::uint64_t max_round = 1;
  std::uint64_t max_block_count = 1;
  for (const auto& [round, block_count] : history) {
    max_round = std::max(max_round, round);
    max_block_count = std::max(max_block_count, block_count);
  }
  const Axis rounds = make_axis(max_round);
  const Axis blocks = make_axis(max_block_count);
  const auto get_x = [&](std::uint64_t round) { return kLeft + rounds.get_offset(round, kRight - kLeft); };
  const auto get_y = [&](std::uint64_t count) { return kBottom - blocks.get_offset(count, kBottom - kTop); };

  Markup ticks;
  for (std::uint64_t count = 0; count <= blocks.limit; count += blocks.step) {
    ticks += format_markup(
        "<line x1='{0}' x2='{1}' y1='{2}' y2='{2}'/><text class='y' x='{0}' dx='-8' y='{2}'>{3}</text>",
        kLeft, kRight, get_y(count), abbreviate_count(count));
  }
  for (std::uint64_t round = 0; round <= rounds.limit; round += rounds.step) {
    ticks += format_markup("<text x='{}' y='{}' dy='22'>{}</text>", get_x(round), kBottom,
                           abbreviate_count(round));
  }
  Markup points;
  for (const auto& [round, block_count] : history)
    points += format_markup("{},{} ", get_x(round), get_y(block_count));
  return format_markup(
      "<svg viewBox='0 0 600 270' role='img' aria-label='Blocks by round'>{}<polyline points='{}'/></svg>",
      ticks, points);
}

}  // namespace dfamin
