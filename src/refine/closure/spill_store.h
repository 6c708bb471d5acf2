#pragma once

#include "base/scratch_file.h"

namespace dfamin {

/// Immutable bytes in memory or in a scratch file.
class StoredBytes {
 public:
  explicit StoredBytes(Bytes bytes = {}) : bytes_(std::move(bytes)) {}
  explicit StoredBytes(ScratchRecord record) : record_(std::move(record)) {}

  /// The result may be in `storage`. Throws ScratchError.
  ByteSpan read_bytes(Bytes& storage) const { return record_ ? storage = record_->read_bytes() : bytes_; }

 private:
  Bytes bytes_;
  std::optional<ScratchRecord> record_;
};

/// Keeps the first `budget_bytes` that it is given in memory, and the rest in a scratch file if it can.
class SpillStore {
 public:
  SpillStore(ScratchSpace* space, std::string content_name, std::uint64_t budget_bytes)
      : writer_(space, std::move(content_name)), budget_bytes_(budget_bytes) {}

  StoredBytes store_bytes(Bytes bytes) {
    if (memory_bytes_ + bytes.size() > budget_bytes_) {
      if (std::optional<ScratchRecord> record = writer_.append_record(bytes))
        return StoredBytes(std::move(*record));
    }
    memory_bytes_ += bytes.size();
    bytes.shrink_to_fit();
    return StoredBytes(std::move(bytes));
  }

  std::uint64_t get_memory_bytes() const { return memory_bytes_; }

 private:
  ScratchWriter writer_;
  std::uint64_t budget_bytes_;
  std::uint64_t memory_bytes_ = 0;
};

}  // namespace dfamin
