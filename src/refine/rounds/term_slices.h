#pragma once

#include <absl/functional/function_ref.h>

#include "base/record_codec.h"
#include "refine/split/spill_store.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Adds `coefficient * factor << shift` to the fingerprints of consecutive positions of one chunk.
struct FingerprintTerm {
  std::uint32_t first;  ///< Relative to its slice.
  std::uint16_t length;
  std::uint16_t shift;
  std::uint32_t coefficient_index;
  std::uint32_t factor;
};

/// The terms of one round, by slice of the positions. Full pages of them go to a scratch file.
class TermSlices {
 public:
  TermSlices(const RankMemory& memory, std::size_t slice_count)
      : store_(memory, "terms"), slices_(slice_count) {
    store_.set_used_bytes(memory.budget_bytes);
  }

  void add_term(std::size_t slice_index, const FingerprintTerm& term) {
    constexpr std::size_t kPageTermCount = 8192;
    Slice& slice = slices_[slice_index];
    slice.last_page.push_back(term);
    if (slice.last_page.size() < kPageTermCount) return;
    slice.full_pages.push_back(store_.store_values(encode_records(slice.last_page)));
    slice.last_page.clear();
  }

  /// Visits the terms of a slice in pages, and removes them. Throws ScratchError.
  void take_terms(std::size_t slice_index, absl::FunctionRef<void(std::span<const FingerprintTerm>)> visit) {
    Slice& slice = slices_[slice_index];
    for (StoredBuffer<std::byte>& page : std::exchange(slice.full_pages, {}))
      visit(decode_records(page.take_values()).reinterpret_as<FingerprintTerm>());
    visit(slice.last_page);
    slice.last_page.clear();
  }

 private:
  struct Slice {
    std::vector<StoredBuffer<std::byte>> full_pages;
    Buffer<FingerprintTerm> last_page;
  };

  SpillStore store_;
  std::vector<Slice> slices_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
