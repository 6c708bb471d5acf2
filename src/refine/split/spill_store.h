#pragma once

#include <memory>

#include "rows/ids.h"
#include "shard/rank_memory.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// An array that a SpillStore holds in memory or in a scratch file. Reads throw ScratchError.
template <typename T>
class StoredBuffer {
 public:
  /// Returns the elements, and frees their memory or their part of the file.
  Buffer<T> take_values() {
    reservation_.reset();
    return record_ ? std::exchange(record_, nullptr)->read_bytes().template reinterpret_as<T>()
                   : std::move(values_);
  }

  /// The result may be in `storage`.
  std::span<const T> view_values(Buffer<T>& storage) const {
    if (!record_) return values_;
    return storage = record_->read_bytes().template reinterpret_as<T>();
  }

 private:
  friend class SpillStore;

  struct ReleaseBytes {
    void operator()(std::uint64_t* held_bytes) const { *held_bytes -= bytes; }
    std::size_t bytes;
  };

  Buffer<T> values_;
  std::unique_ptr<std::uint64_t, ReleaseBytes> reservation_{nullptr, {0}};
  std::unique_ptr<ScratchRecord> record_;
};

/// Holds arrays that one step writes and later ones read. It must outlive them.
class SpillStore {
 public:
  /// `content_name` is that of ScratchWriter.
  explicit SpillStore(const RankMemory& memory, const char* content_name = "keys")
      : memory_(memory), content_name_(content_name), max_held_bytes_(memory.budget_bytes) {}
  SpillStore(const SpillStore&) = delete;

  /// From now on, arrays stay in memory only while they take less than what `used_bytes` leave of the budget.
  void set_used_bytes(std::uint64_t used_bytes) { max_held_bytes_ = memory_.get_spare_bytes(used_bytes); }

  template <typename T>
  StoredBuffer<T> store_values(Buffer<T> values) {
    StoredBuffer<T> stored;
    const ByteSpan bytes = std::as_bytes(std::span(values));
    if (held_bytes_ + bytes.size() > max_held_bytes_) stored.record_ = spill_bytes(bytes);
    if (stored.record_) return stored;
    held_bytes_ += bytes.size();
    stored.reservation_ = {&held_bytes_, {bytes.size()}};
    stored.values_ = std::move(values);
    return stored;
  }

 private:
  /// Returns null if `bytes` are few, or if the scratch space refuses them.
  std::unique_ptr<ScratchRecord> spill_bytes(ByteSpan bytes);

  RankMemory memory_;
  const char* content_name_;
  std::uint64_t max_held_bytes_;
  std::uint64_t held_bytes_ = 0;
  std::optional<ScratchWriter> writer_;
  std::uint64_t file_bytes_ = 0;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
