#include "refine/split/spill_store.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

std::unique_ptr<ScratchRecord> SpillStore::spill_bytes(ByteSpan bytes) {
  // A file is deleted with its last record, so small files return the disk space early.
  constexpr std::uint64_t kMaxFileBytes = 16 << 20;
  if (bytes.size() < ScratchRecord::kPageBytes) return nullptr;
  if (!writer_ || file_bytes_ >= kMaxFileBytes) {
    writer_.emplace(memory_.scratch_space, content_name_);
    file_bytes_ = 0;
  }
  std::optional<ScratchRecord> record = writer_->append_record(bytes);
  if (!record) return nullptr;
  file_bytes_ += bytes.size();
  return std::make_unique<ScratchRecord>(*std::move(record));
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
