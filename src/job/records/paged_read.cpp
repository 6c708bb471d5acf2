#include "job/records/paged_read.h"

#include <condition_variable>
#include <list>

#include "api/protocol.h"
#include "job/records/job_table.h"

namespace dfamin {
namespace {

/// A record has up to 20 KB, so a page fits the 4 MiB to which etcd before 3.4.17 limits a reply.
constexpr std::size_t kPageRecordCount = kMaxCheckedPartCount;
/// The reply of a full page as text, as JSON and decoded.
constexpr std::uint64_t kMaxPageBytes = 8 << 20;
constexpr std::uint64_t kMemoryShareDivisor = 32;
constexpr std::chrono::seconds kPermitTimeout{5};

struct PermitPool {
  std::mutex mutex;
  std::condition_variable changed;
  std::list<const PagePermit*> waiters;  ///< In order of arrival.
  std::uint64_t free_count = std::max<std::uint64_t>(
      1, get_process_budget().get_limit_bytes() / kMemoryShareDivisor / kMaxPageBytes);
};

PermitPool& get_permit_pool() {
  static PermitPool pool;
  return pool;
}

struct PageResult {
  bool is_stopped = false;
  std::size_t key_count = 0;  ///< Of the whole range.
  std::string last_key;

  bool is_truncated() const { return key_count > kPageRecordCount; }
};

PageResult visit_page(EtcdClient& etcd, const std::string& first_key, const std::string& end_key,
                      const RecordVisitor& visit) {
  const PagePermit permit;
  const TransactionResult result =
      etcd.commit_transaction({.on_success = {make_get_range(first_key, end_key, kPageRecordCount)}});
  PageResult page{.key_count = result.key_counts.at(0)};
  for (const KeyValue& entry : result.entries[0]) {
    nlohmann::json fields = decode_record(entry.value);
    if (!visit(fields)) return {.is_stopped = true};
    page.last_key = entry.key;
  }
  return page;
}

}  // namespace

PagePermit::PagePermit() {
  PermitPool& pool = get_permit_pool();
  std::unique_lock lock(pool.mutex);
  const auto ticket = pool.waiters.insert(pool.waiters.end(), this);
  const bool is_admitted = pool.changed.wait_for(
      lock, kPermitTimeout, [&] { return pool.free_count > 0 && pool.waiters.front() == this; });
  pool.waiters.erase(ticket);
  pool.changed.notify_all();
  if (!is_admitted)
    throw HttpError(http_status::kTooManyRequests, "the node's memory for lists of parts is in use");
  --pool.free_count;
}

PagePermit::~PagePermit() {
  PermitPool& pool = get_permit_pool();
  const std::lock_guard lock(pool.mutex);
  ++pool.free_count;
  pool.changed.notify_all();
}

void visit_records(EtcdClient& etcd, const std::string& prefix, const RecordVisitor& visit) {
  const std::string end_key = prefix + '\xff';
  PageResult page = visit_page(etcd, prefix, end_key, visit);
  while (page.is_truncated()) page = visit_page(etcd, page.last_key + '\0', end_key, visit);
}

void visit_part_records(EtcdClient& etcd, const std::string& name, StateNumber first_state,
                        const RecordVisitor& visit) {
  const JobKeys keys(name);
  // etcd visits all keys of a range, whatever the limit, so the window is kept at a few pages.
  std::uint64_t window_size = kStateNumberLimit;
  for (std::uint64_t state = first_state; state < kStateNumberLimit;) {
    const PageResult page =
        visit_page(etcd, keys.get_part_key(state + 1), keys.get_part_key(state + 1 + window_size), visit);
    if (page.is_stopped) return;
    const std::uint64_t next_state =
        page.is_truncated() ? std::stoull(page.last_key.substr(keys.part_prefix.size()), nullptr, 16)
                            : state + window_size;
    window_size = 8 * (next_state - state);
    state = next_state;
  }
}

}  // namespace dfamin
