#include "verify/row_table.h"

#include <thread>

#include "verify/failure_propagation.h"

namespace dfamin::verify {

void check_equal_rows(StateId output_state, RowView left, RowView right) {
  if (left.label != right.label) {
    fail_check("output state {} and its members have the different labels {} and {}", output_state,
               std::min(left.label, right.label), std::max(left.label, right.label));
  }
  if (std::memcmp(left.targets.data(), right.targets.data(), left.targets.size_bytes()) == 0) return;
  const auto [left_target, right_target] = std::ranges::mismatch(left.targets, right.targets);
  fail_check("on symbol {}, output state {} and its members lead to the different output states {} and {}",
             left_target - left.targets.begin(), output_state, std::min(*left_target, *right_target),
             std::max(*left_target, *right_target));
}

RowTable::RowTable(const Context& context, StateId slot_count)
    : symbol_count_(context.shard.shape.symbol_count) {
  std::size_t total_count = slot_count;
  if (context.is_shared) {
    const std::vector<Summary> counts = exchange_summaries(context.shard.communicator, {slot_count});
    first_slot_ = sum_summaries(std::span(counts).first(context.shard.rank), 0);
    total_count = sum_summaries(counts, 0);
  }
  headers_ = {context, total_count, slot_count};
  targets_ = {context, total_count * symbol_count_, slot_count * symbol_count_};
  std::ranges::fill(headers_.get_values().subspan(first_slot_, slot_count), Header{Status::kEmpty, 0});
}

void RowTable::add_row(StateId output_state, RowView row, Header& header, StateId* targets) {
  const std::atomic_ref status(header.status);
  Status seen = status.load(std::memory_order_relaxed);
  if (seen == Status::kEmpty && status.compare_exchange_strong(seen, Status::kFilling)) {
    header.label = row.label;
    std::memcpy(targets, row.targets.data(), row.targets.size_bytes());
    status.store(Status::kFull, std::memory_order_release);
    return;
  }
  while (status.load(std::memory_order_acquire) != Status::kFull) std::this_thread::yield();
  check_equal_rows(output_state, row, {header.label, {targets, row.targets.size()}});
}

void RowTable::add_rows(std::span<const Addition> additions) {
  constexpr std::size_t kPrefetchRowCount = 8;
  constexpr std::size_t kTargetsPerCacheLine = 64 / sizeof(StateId);
  const std::span<Header> headers = headers_.get_values();
  const std::span<StateId> targets = targets_.get_values();
  for (std::size_t index = 0; index < additions.size(); ++index) {
    const StateId later_slot = additions[std::min(index + kPrefetchRowCount, additions.size() - 1)].slot;
    const StateId* later_row = &targets[later_slot * symbol_count_];
    __builtin_prefetch(&headers[later_slot]);
    __builtin_prefetch(later_row + symbol_count_ - 1);
    for (std::size_t symbol = 0; symbol < std::min(symbol_count_, 4 * kTargetsPerCacheLine);
         symbol += kTargetsPerCacheLine) {
      __builtin_prefetch(later_row + symbol);
    }
    const auto& [output_state, slot, label, row] = additions[index];
    add_row(output_state, {label, {row, symbol_count_}}, headers[slot], &targets[slot * symbol_count_]);
  }
}

}  // namespace dfamin::verify
