#include "base/memory_budget.h"

#include <fmt/core.h>

#include <algorithm>
#include <exception>
#include <new>
#include <vector>

#include "base/buffer.h"
#include "base/machine.h"
#include "base/units.h"

namespace dfamin {
namespace {

/// Bounds the rate of measurements in a process that is at its limit.
constexpr std::int64_t kMinCreditBytes = 1 << 20;
/// Concurrent transfers reserve at most the limit divided by this.
constexpr std::uint64_t kTransferMemoryDivisor = 16;

constinit MemoryBudget process_budget;
constinit std::atomic<unsigned> job_thread_count = 0;
constinit std::atomic<bool> has_recent_job = false;
constinit thread_local bool is_job_thread = false;

/// Bounds the delay until a measurement sees what C libraries have allocated without a report. It grows with
/// the limit, as do the margin beyond the job's share and the number of threads that spend the credit.
std::int64_t get_max_credit_bytes(std::uint64_t limit_bytes) {
  return static_cast<std::int64_t>(std::max<std::uint64_t>(128 << 20, limit_bytes / 16));
}

}  // namespace

std::uint64_t get_share_bytes(std::uint64_t limit_bytes, std::uint64_t percent) {
  constexpr std::uint64_t kServiceBytes = 32 << 20;
  const std::uint64_t margin_bytes = limit_bytes * (100 - kJobMemoryPercent) / 100;
  const std::uint64_t missing_bytes = kServiceBytes - std::min(kServiceBytes, margin_bytes);
  return std::max(limit_bytes * percent / 100, missing_bytes) - missing_bytes;
}

std::string describe_shortage(const MemoryShortage& shortage) {
  const std::string message =
      fmt::format("out of memory: {} requested with {} in use", format_bytes(shortage.requested_bytes),
                  format_bytes(shortage.used_bytes));
  if (shortage.limit_bytes == 0) return message + ", and the kernel refused it";
  return fmt::format("{}, and a job may fill {} of memory_limit_mib {}", message,
                     format_bytes(get_share_bytes(shortage.limit_bytes, kJobMemoryPercent)),
                     shortage.limit_bytes >> 20);
}

void MemoryBudget::set_limit(std::uint64_t limit_bytes, HeapOperations heap) {
  limit_bytes_ = limit_bytes;
  heap_ = heap;
}

bool MemoryBudget::begin_allocation(std::uint64_t size, std::uint64_t percent) {
  if (limit_bytes_ == 0) return true;
  // A larger size fails either way, and could overflow the sums.
  const auto charged_bytes = static_cast<std::int64_t>(std::min(size, limit_bytes_));
  pending_bytes_ += charged_bytes;
  const auto spend_credit = [&] { return credit_bytes_.fetch_sub(charged_bytes) >= charged_bytes; };
  if (spend_credit()) return true;

  const std::lock_guard lock(measurement_mutex_);
  // One measurement serves all threads that have waited for it. Another would stop the rest again.
  if (spend_credit()) return true;
  credit_bytes_ = 0;
  // In this order, an allocation that ends meanwhile counts twice rather than not at all.
  const std::uint64_t pending_bytes = pending_bytes_;
  std::uint64_t used_bytes = heap_.measure_usage();
  const std::uint64_t job_limit_bytes = get_share_bytes(limit_bytes_, kJobMemoryPercent);
  if (used_bytes + pending_bytes > job_limit_bytes) {
    heap_.purge_free_memory();
    used_bytes = heap_.measure_usage();
  }
  const std::uint64_t total_bytes = used_bytes + pending_bytes;
  credit_bytes_ = std::clamp(static_cast<std::int64_t>(job_limit_bytes - total_bytes), kMinCreditBytes,
                             get_max_credit_bytes(limit_bytes_));
  if (total_bytes <= get_share_bytes(limit_bytes_, percent)) return true;
  record_shortage({size, total_bytes - charged_bytes, limit_bytes_, transfer_bytes_ != 0});
  return false;
}

void MemoryBudget::finish_allocation(std::uint64_t size) {
  if (limit_bytes_ != 0) pending_bytes_ -= std::min(size, limit_bytes_);
}

bool MemoryBudget::try_begin_transfer(std::uint64_t size) {
  const TransferMode mode = transfer_mode_;
  const bool fits = limit_bytes_ == 0 || transfer_bytes_ + size <= limit_bytes_ / kTransferMemoryDivisor;
  if (mode == TransferMode::kPaused || (transfer_bytes_ != 0 && (mode == TransferMode::kSerial || !fits)))
    return false;
  // A transfer that exceeds the whole share may borrow what the job leaves.
  if (!fits && !has_unused_memory(size)) return false;
  transfer_bytes_ += size;
  return true;
}

bool MemoryBudget::has_unused_memory(std::uint64_t size) {
  const std::lock_guard lock(measurement_mutex_);
  heap_.purge_free_memory();
  return heap_.measure_usage() + size <= get_share_bytes(limit_bytes_, kJobMemoryPercent);
}

void MemoryBudget::record_failure(std::uint64_t size) {
  record_shortage({size, limit_bytes_ != 0 ? heap_.measure_usage() : get_resident_bytes()});
}

void MemoryBudget::purge_free_memory() const {
  if (limit_bytes_ != 0) heap_.purge_free_memory();
}

std::optional<MemoryShortage> MemoryBudget::get_shortage() const {
  const std::lock_guard lock(shortage_mutex_);
  return shortage_;
}

void MemoryBudget::clear_shortage() {
  const std::lock_guard lock(shortage_mutex_);
  shortage_.reset();
}

void MemoryBudget::record_shortage(const MemoryShortage& shortage) {
  const std::lock_guard lock(shortage_mutex_);
  if (!shortage_) shortage_ = shortage;
}

MemoryBudget& get_process_budget() { return process_budget; }

JobThreadScope::JobThreadScope() {
  is_job_thread = true;
  ++job_thread_count;
}

JobThreadScope::~JobThreadScope() {
  is_job_thread = false;
  has_recent_job = true;
  --job_thread_count;
}

bool can_refuse_allocation() { return is_job_thread && std::uncaught_exceptions() == 0; }

void purge_idle_memory(std::uint64_t warm_bytes) {
  constexpr std::size_t kBlockBytes = 4 << 20;
  constexpr std::size_t kPageBytes = 4096;
  if (job_thread_count != 0 || has_recent_job.exchange(false)) return;
  // The allocator takes these from the freed memory first, and the purge spares them.
  std::vector<Bytes> blocks;
  while (blocks.size() * kBlockBytes < warm_bytes) {
    volatile std::byte* block = blocks.emplace_back(kBlockBytes).data();
    for (std::size_t offset = 0; offset < kBlockBytes; offset += kPageBytes) block[offset] = std::byte{0};
    if (job_thread_count != 0) return;
  }
  process_budget.purge_free_memory();
}

void require_memory(std::uint64_t size) {
  if (size < kMinCreditBytes / 16 || job_thread_count == 0) return;
  const bool fits = process_budget.begin_allocation(size, kNodeMemoryPercent);
  process_budget.finish_allocation(size);
  if (!fits) throw std::bad_alloc();
}

}  // namespace dfamin
