// Keeps the memory of a process below a limit, by accounting for allocations before they are made.
//
// The allocator reports each allocation, and subtracts its size from a credit. Once the credit is spent, the
// budget measures the process, and grants the distance to the limit as new credit. So freeing needs no
// accounting, and memory that the allocator retains counts. See journal/memory-limit.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>

namespace dfamin {

/// Below this limit, the services of a node do not fit their share.
inline constexpr std::uint64_t kMinMemoryLimitBytes = 128 << 20;
/// A job may fill this share of the limit. The rest is for etcd, the kernel and the services of the node.
inline constexpr std::uint64_t kJobMemoryPercent = 85;
/// If the services of the node fill this share, its job must stop.
inline constexpr std::uint64_t kNodeMemoryPercent = 92;

/// Returns `percent` of `limit_bytes`. The services of a node need a fixed amount beyond the job's share. If
/// a small limit leaves them less, the difference is taken from every share.
std::uint64_t get_share_bytes(std::uint64_t limit_bytes, std::uint64_t percent);

/// The operations of the allocator. They must not call MemoryBudget.
struct HeapOperations {
  /// Returns the resident size that the process would have if it touched all allocated memory.
  std::uint64_t (*measure_usage)() = nullptr;
  /// Returns freed memory to the kernel.
  void (*purge_free_memory)() = nullptr;
};

struct MemoryShortage {
  std::uint64_t requested_bytes = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t limit_bytes = 0;  ///< 0 if the kernel refused the allocation.
  bool had_transfers = false;     ///< Transfers held some of `used_bytes`.
};

/// How many uploads and downloads of clients may use the memory of a node at once.
enum class TransferMode : std::uint8_t { kConcurrent, kSerial, kPaused };

std::string describe_shortage(const MemoryShortage& shortage);

/// Thread-safe, and allocates nothing.
class MemoryBudget {
 public:
  /// Call it at most once, before other threads use the budget. Without it, every reservation succeeds.
  void set_limit(std::uint64_t limit_bytes, HeapOperations heap);
  /// Returns 0 if there is no limit.
  std::uint64_t get_limit_bytes() const { return limit_bytes_; }

  /// Announces an allocation of `size` bytes. If it would fill more than `percent` of the limit even after a
  /// purge, records a shortage and returns false. In either case, call finish_allocation afterwards.
  bool begin_allocation(std::uint64_t size, std::uint64_t percent);
  void finish_allocation(std::uint64_t size);

  void set_transfer_mode(TransferMode mode) { transfer_mode_ = mode; }
  /// Reserves `size` bytes for a transfer, or returns false if it has to wait. One thread at a time may call
  /// it.
  bool try_begin_transfer(std::uint64_t size);
  void finish_transfer(std::uint64_t size) { transfer_bytes_ -= size; }

  /// Records that the kernel refused `size` bytes.
  void record_failure(std::uint64_t size);

  /// Returns freed memory to the kernel. Does nothing without a limit.
  void purge_free_memory() const;

  /// Returns the first shortage since clear_shortage.
  std::optional<MemoryShortage> get_shortage() const;
  void clear_shortage();

 private:
  bool has_unused_memory(std::uint64_t size);
  void record_shortage(const MemoryShortage& shortage);

  std::uint64_t limit_bytes_ = 0;
  HeapOperations heap_;
  std::atomic<std::int64_t> credit_bytes_ = 0;
  std::atomic<std::uint64_t> pending_bytes_ = 0;  ///< Announced, and perhaps not yet visible to `heap_`.
  std::atomic<TransferMode> transfer_mode_ = TransferMode::kConcurrent;
  std::atomic<std::uint64_t> transfer_bytes_ = 0;
  std::mutex measurement_mutex_;
  mutable std::mutex shortage_mutex_;  ///< Guards `shortage_`.
  std::optional<MemoryShortage> shortage_;
};

/// The budget to which the program's allocator reports.
MemoryBudget& get_process_budget();

/// operator new refuses no smaller allocation, because destructors, libraries and the shared state of the
/// node's services make those. It only records the shortage, which interrupts the job.
inline constexpr std::size_t kMinRefusableNewBytes = 64 << 10;

/// While it exists, the calling thread computes for a job: a Buffer, or a container of kMinRefusableNewBytes,
/// that exceeds the job's share of the limit throws std::bad_alloc. Allocations of other threads always
/// proceed.
class JobThreadScope {
 public:
  JobThreadScope();
  JobThreadScope(const JobThreadScope&) = delete;
  JobThreadScope& operator=(const JobThreadScope&) = delete;
  ~JobThreadScope();
};

/// Whether the calling thread has a JobThreadScope and is not unwinding its stack.
bool can_refuse_allocation();

/// Purges the process's freed memory, unless a JobThreadScope has existed since the previous call. A virtual
/// machine pauses while its host takes pages back, and all nodes of a job would wait for each such pause. See
/// journal/machine-pauses.md. Leaves `warm_bytes` of freed memory resident, and touches them if necessary.
void purge_idle_memory(std::uint64_t warm_bytes = 0);

/// For a thread that allocates `size` bytes at the request of a peer. Throws std::bad_alloc if some thread
/// has a JobThreadScope and the allocation would exceed kNodeMemoryPercent.
void require_memory(std::uint64_t size);

}  // namespace dfamin
