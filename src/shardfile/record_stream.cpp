#include "shardfile/record_stream.h"

#include <deque>
#include <mutex>
#include <optional>

#include "automaton/part_stream.h"
#include "automaton/stream_hash.h"
#include "base/parallel.h"

namespace dfamin {
namespace {

/// With its scratch data, a block stays in the second-level cache.
constexpr std::size_t kBlockRecordCount = 8192;
constexpr std::uint64_t kMinBytesPerThread = 1 << 20;

/// Divides one file among threads. The file is open only while it is read.
class ShardCursor {
 public:
  ShardCursor(const ShardFile& shard, const ScanOptions& options) : shard_(shard), options_(options) {}

  /// Passes the next block to `visit`. Returns false if none is left, or if another thread has failed to read
  /// one.
  bool visit_block(const BlockVisitor& visit, Bytes& scratch) {
    std::unique_lock lock(mutex_);
    // An exception leaves the cursor closed, because the stream is then unusable.
    if (std::exchange(is_closed_, true)) return false;
    if (!stream_) open_stream();
    const std::shared_ptr<PartStream> stream = stream_;  // The slice refers to it.
    if (offset_ == shard_.header.get_record_bytes()) {
      close_stream();
      return false;
    }
    const bool has_matches = offset_ < shard_.header.match_count * sizeof(MatchRecord);
    const StreamSlice slice = take_slice(has_matches);
    const auto read_bytes = [&] { return slice.read_elements<std::byte>(0, slice.get_size(), scratch); };
    ByteSpan bytes;
    if (hash_) hash_bytes(bytes = read_bytes());
    is_closed_ = false;
    lock.unlock();

    if (!options_.needs_digest) bytes = read_bytes();
    RecordBlock block{shard_};
    has_matches ? view_records(bytes, block.matches) : view_records(bytes, block.transitions);
    validate_transitions(shard_, block.transitions);
    visit(block);
    return true;
  }

  std::uint64_t get_digest_share() const { return digest_share_; }

 private:
  template <typename Record>
  static void view_records(ByteSpan bytes, std::span<const Record>& records) {
    records = {reinterpret_cast<const Record*>(bytes.data()), bytes.size() / sizeof(Record)};
  }

  void open_stream() {
    stream_ = std::make_shared<PartStream>(InputFile(shard_.path, shard_.version));
    const std::string header = stream_->take_text(kShardHeaderSize);
    if (!options_.needs_digest) return;
    hash_.emplace();
    hash_bytes(std::as_bytes(std::span(header)));
  }

  void hash_bytes(ByteSpan bytes) {
    if (hash_) hash_->add_bytes(bytes);
    if (options_.hash_bytes) options_.hash_bytes(bytes);
  }

  StreamSlice take_slice(bool has_matches) {
    const std::uint64_t end_offset =
        has_matches ? shard_.header.match_count * sizeof(MatchRecord) : shard_.header.get_record_bytes();
    const std::size_t size =
        std::min(end_offset - offset_,
                 kBlockRecordCount * (has_matches ? sizeof(MatchRecord) : sizeof(TransitionRecord)));
    StreamSlice slice = stream_->take_slice(size);
    offset_ += slice.get_size();
    if (slice.get_size() < size) validate_shard_size(shard_, offset_, stream_->is_truncated());
    return slice;
  }

  void close_stream() {
    offset_ += stream_->skip_bytes(UINT64_MAX);
    validate_shard_size(shard_, offset_, stream_->is_truncated());
    if (hash_) digest_share_ = hash_->get_hash();
    hash_.reset();
    stream_.reset();
  }

  const ShardFile& shard_;
  const ScanOptions& options_;

  std::mutex mutex_;  ///< Guards the fields below.
  bool is_closed_ = false;
  std::shared_ptr<PartStream> stream_;
  std::uint64_t offset_ = 0;  ///< From the end of the header.
  std::optional<StreamHash> hash_;
  std::uint64_t digest_share_ = 0;
};

}  // namespace

std::uint64_t scan_records(std::span<const ShardFile> shards, const ScanOptions& options,
                           const std::function<BlockVisitor()>& make_visitor) {
  std::deque<ShardCursor> cursors;
  double total_bytes = 0;
  for (const ShardFile& shard : shards) {
    cursors.emplace_back(shard, options);
    total_bytes += static_cast<double>(shard.header.get_record_bytes());
  }
  const auto thread_count =
      static_cast<unsigned>(std::min<double>(options.thread_count, 1 + total_bytes / kMinBytesPerThread));
  std::atomic<std::size_t> next_index = 0;
  std::atomic<bool> has_failed = false;
  run_on_threads(thread_count, [&] {
    try {
      const BlockVisitor visit = make_visitor();
      Bytes scratch;
      // A thread takes files of its own while there are any, and then shares those of the others.
      std::size_t index = 0;
      const auto drain_cursor = [&](ShardCursor& cursor) {
        while (!has_failed && cursor.visit_block(visit, scratch)) {
        }
      };
      while ((index = next_index++) < cursors.size()) drain_cursor(cursors[index]);
      for (std::size_t step = 0; step < cursors.size(); ++step)
        drain_cursor(cursors[(index + step) % cursors.size()]);
    } catch (...) {
      has_failed = true;
      throw;
    }
  });
  std::uint64_t digest = 0;
  for (const ShardCursor& cursor : cursors) digest += cursor.get_digest_share();
  return digest;
}

}  // namespace dfamin
