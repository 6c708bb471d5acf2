#include "storage/fragment_server.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "base/serialization.h"
#include "net/rpc.h"
#include "storage/inventory.h"
#include "storage/memory_shares.h"
#include "storage/wide_probe.h"

namespace dfamin::storage {
namespace {

/// Bounds the unsynced data of a node, and so the delay of an fsync of etcd on the same disk.
constexpr std::uint64_t kMaxBatchBytes = 8 << 20;

Bytes encode_refusal(WriteRefusal refusal) { return Bytes(1, static_cast<std::byte>(refusal)); }

/// Throws CorruptDataError unless `request` consists of records of one group.
std::vector<Bytes> split_records(Bytes request) {
  const std::optional<FragmentId> first = parse_record_header(request);
  std::vector<Bytes> records;
  if (first && get_record_size(*first) == request.size()) {
    records.push_back(std::move(request));
    return records;
  }
  ByteReader reader(request);
  do {
    const std::optional<FragmentId> fragment = parse_record_header(reader.get_remaining());
    if (!first || !fragment || fragment->get_group() != first->get_group())
      throw CorruptDataError(fmt::format("fragment record of {} bytes is malformed", request.size()));
    records.emplace_back(reader.read_bytes(get_record_size(*fragment)));
  } while (!reader.get_remaining().empty());
  return records;
}

}  // namespace

FragmentServer::FragmentServer(const StorageOptions& options, Transport& transport, FragmentDisk& disk,
                               DiskProbe& disk_probe, const PlacementTracker& tracker,
                               FragmentHandover& handover)
    : options_(options), transport_(transport), disk_(disk), disk_probe_(disk_probe) {
  transport_.register_handler(kWriteFragment, [this](NodeId, Bytes request, Responder responder) {
    enqueue_write(split_records(std::move(request)), std::move(responder));
    last_write_time_ = Clock::now();
  });
  transport_.register_handler(kWriteInBackground, [this](NodeId, Bytes request, Responder responder) {
    enqueue_write(split_records(std::move(request)), std::move(responder));
  });
  transport_.register_handler(kRetainSegments,
                              [this](NodeId, const Bytes& request, const Responder& responder) {
                                disk_.set_live_segments(LiveSegments(request));
                                post_deletion([this] { disk_.delete_garbage(); });
                                responder.send_reply({});
                              });
  serve_method(transport_, kReadFragments, read_pool_,
               [this](NodeId, ByteSpan request) { return read_fragments(request); });
  serve_method(transport_, kProbeFragments, read_pool_,
               [this](NodeId, ByteSpan request) { return probe_fragments(request); });
  serve_method(transport_, kCompareInventory, maintenance_pool_,
               [this, &tracker](NodeId source, ByteSpan request) {
                 const Inventory inventory(*tracker.get_view()->placement, disk_.list_fragments());
                 return inventory.answer_request(source, request);
               });
  serve_method(transport_, kProbeSpace, read_pool_, [this](NodeId, ByteSpan) {
    const bool has_space =
        disk_.keeps_job_reserve(0) && disk_.keeps_free_share(0, options_.min_free_disk_share);
    return has_space ? Bytes(1, std::byte{1}) : Bytes();
  });
  serve_method(transport_, kConfirmFragments, maintenance_pool_, [this, &handover](NodeId, ByteSpan request) {
    return disk_probe_.get_error().empty() ? handover.answer_request(request) : Bytes();
  });
  serve_method(transport_, kDiscardSegments, deletion_pool_, [this](NodeId, ByteSpan request) {
    disk_.discard_segments(Bytes(request).reinterpret_as<FragmentId>());
    return Bytes();
  });
  serve_method(transport_, kProbeWideCopies, read_pool_,
               [this](NodeId, ByteSpan request) { return probe_wide_copies(request); });
  serve_method(transport_, kReadWideCopies, read_pool_,
               [this](NodeId, ByteSpan request) { return read_wide_copies(request); });
  serve_method(transport_, kPruneWideCopies, deletion_pool_, [this](NodeId, ByteSpan request) {
    prune_wide_copies(request);
    return Bytes();
  });
}

FragmentServer::~FragmentServer() {
  for (const MethodId method : {kWriteFragment, kReadFragments, kProbeFragments, kCompareInventory,
                                kRetainSegments, kProbeSpace, kConfirmFragments, kDiscardSegments,
                                kWriteInBackground, kProbeWideCopies, kReadWideCopies, kPruneWideCopies}) {
    transport_.unregister_handler(method);
  }
}

void FragmentServer::delete_ended_jobs(EndedJobs ended_jobs) {
  post_deletion([this, ended_jobs = std::move(ended_jobs)] { disk_.delete_ended_jobs(ended_jobs); });
}

void FragmentServer::set_jobs_before_restart(std::set<std::uint64_t> job_ids) {
  const std::scoped_lock lock(mutex_);
  jobs_before_restart_ = std::move(job_ids);
}

bool FragmentServer::has_restarted_since(std::uint64_t job_id) {
  const std::scoped_lock lock(mutex_);
  return !jobs_before_restart_ || jobs_before_restart_->contains(job_id);
}

void FragmentServer::post_deletion(std::function<void()> deletion) {
  boost::asio::post(deletion_pool_, [deletion = std::move(deletion)] {
    try {
      deletion();
    } catch (const std::exception& error) {
      spdlog::warn("deletion of fragments failed: {}", error.what());
    }
  });
}

void serve_method(Transport& transport, MethodId method, boost::asio::thread_pool& pool,
                  std::function<Bytes(NodeId, ByteSpan)> compute_reply) {
  transport.register_handler(method, [&pool, compute_reply = std::move(compute_reply)](
                                         NodeId source, Bytes request, Responder responder) {
    boost::asio::post(
        pool, [compute_reply, source, request = std::move(request), responder = std::move(responder)] {
          try {
            responder.send_reply(compute_reply(source, request));
          } catch (const std::exception& error) {
            responder.send_error(error.what());
          }
        });
  });
}

Bytes FragmentServer::read_fragments(ByteSpan request) {
  const Buffer<FragmentRange> ranges = Bytes(request).reinterpret_as<FragmentRange>();
  std::uint64_t reply_size = 0;
  for (const FragmentRange& range : ranges) {
    validate_range(++reply_size, range.size, kMaxMessageSize);
    reply_size += range.size;
  }
  Bytes reply;
  reply.reserve(reply_size);
  for (const FragmentRange& range : ranges) {
    reply.push_back(std::byte{1});
    if (!disk_.read_range(range, reply)) reply.back() = std::byte{0};
  }
  return reply;
}

FragmentPresence FragmentServer::probe_fragment(const FragmentId& fragment) {
  FragmentPresence answer = disk_.probe_fragment(fragment);
  // A failed disk can still answer a stat from the kernel's cache.
  if (answer.presence == Presence::kStored && !disk_probe_.get_error().empty())
    answer.presence = Presence::kUnverified;
  answer.has_restarted = has_restarted_since(fragment.job_id);
  return answer;
}

Bytes FragmentServer::probe_fragments(ByteSpan request) {
  ByteWriter reply;
  for (const FragmentId& fragment : Bytes(request).reinterpret_as<FragmentId>())
    reply.write_value(probe_fragment(fragment));
  return reply.take_bytes();
}

Bytes FragmentServer::probe_wide_copies(ByteSpan request) {
  const Buffer<FragmentId> segments = Bytes(request).reinterpret_as<FragmentId>();
  WideProbeReply reply{.spare_bytes = disk_probe_.get_error().empty() ? disk_.get_spare_bytes() : 0};
  for (std::uint32_t index = 0; index < segments.size(); ++index) {
    std::vector<FragmentId> fragments = disk_.list_wide_fragments(segments[index]);
    // The answer for any code tells whether the fragment may be in a pack that cannot be read.
    if (fragments.empty()) fragments.push_back(segments[index].make_wide_id(1, transport_.get_node_id()));
    for (const FragmentId& fragment : fragments)
      reply.entries.push_back({index, fragment.get_wide_data_count(), probe_fragment(fragment)});
  }
  return encode_message(reply);
}

Bytes FragmentServer::read_wide_copies(ByteSpan request) {
  ByteWriter reply;
  for (const FragmentId& segment : Bytes(request).reinterpret_as<FragmentId>()) {
    for (const FragmentId& fragment : disk_.list_wide_fragments(segment)) {
      Bytes payload;
      if (!disk_.read_range({fragment, 0, get_fragment_size(fragment)}, payload)) continue;
      reply.write_value(fragment);
      reply.write_bytes(payload);
    }
  }
  return reply.take_bytes();
}

void FragmentServer::prune_wide_copies(ByteSpan request) {
  std::vector<FragmentId> obsolete_fragments;
  for (const FragmentId& kept : Bytes(request).reinterpret_as<FragmentId>()) {
    if (probe_fragment(kept).presence != Presence::kStored)
      throw UnavailableError("the wide fragment that replaces the others is missing");
    std::ranges::remove_copy(disk_.list_wide_fragments(kept), std::back_inserter(obsolete_fragments), kept);
  }
  disk_.delete_fragments(obsolete_fragments);
}

void FragmentServer::enqueue_write(std::vector<Bytes> records, Responder responder) {
  const SegmentGroup group = parse_record_header(records.front()).value().get_group();
  if (!disk_.is_live(group)) return responder.send_reply(encode_refusal(WriteRefusal::kGroupDeleted));
  const std::scoped_lock lock(mutex_);
  if (queued_bytes_ == 0) progress_time_ = Clock::now();
  if (queued_bytes_ >= MemoryShares(options_.memory_limit_bytes).disk_queue_bytes) {
    if (Clock::now() - progress_time_ < options_.operation_timeout / 2)
      return responder.send_reply(encode_refusal(WriteRefusal::kQueueFull));
    throw UnavailableError(fmt::format("disk is overloaded: {} bytes are queued", queued_bytes_));
  }
  for (const Bytes& record : records) queued_bytes_ += record.size();
  queued_writes_.push_back({group, std::move(records), std::move(responder)});
  boost::asio::post(write_pool_, [this] { commit_batch(); });
}

void FragmentServer::commit_batch() {
  std::unique_lock lock(mutex_);
  if (queued_writes_.empty()) return;
  const SegmentGroup group = queued_writes_.front().group;
  std::vector<Bytes> records;
  std::vector<Responder> responders;
  std::uint64_t batch_bytes = 0;
  for (auto write = queued_writes_.begin(); write != queued_writes_.end() && batch_bytes < kMaxBatchBytes;) {
    if (write->group != group) {
      ++write;
      continue;
    }
    for (Bytes& record : write->records) {
      batch_bytes += record.size();
      records.push_back(std::move(record));
    }
    responders.push_back(std::move(write->responder));
    write = queued_writes_.erase(write);
  }
  lock.unlock();

  std::optional<std::string> failure;
  try {
    disk_.append_records(group, std::exchange(records, {}));
    disk_probe_.record_progress();
  } catch (const std::exception& error) {
    failure = error.what();
  }
  lock.lock();
  queued_bytes_ -= batch_bytes;
  progress_time_ = Clock::now();
  lock.unlock();
  for (const Responder& responder : responders)
    failure ? responder.send_error(*failure) : responder.send_reply({});
}

}  // namespace dfamin::storage
