#include "compact/reference_index.h"

#include "base/hash.h"
#include "compact/file_layout.h"

namespace dfamin::compact {
namespace {

/// Similar rows have most of their least features in common, so only those are stored and looked up.
constexpr std::size_t kSampledFeatureCount = 6;
/// The features among which an entry looks for some that no earlier one has.
constexpr std::size_t kOfferedFeatureCount = 24;
constexpr std::size_t kMaxCandidateCount = 3;
constexpr std::size_t kPaddingSize = sizeof(std::uint64_t);

/// Sets `features` to about the least `sample_size` of `row` against `reference`.
void sample_features(Row row, Row reference, std::size_t sample_size, std::vector<std::uint64_t>& features) {
  features.resize(row.size());
  std::size_t count = 0;
  for (std::size_t symbol = 0; symbol < row.size(); ++symbol) {
    features[count] = row[symbol] * kMaxSymbolCount + symbol;
    count += reference.empty() || row[symbol] != reference[symbol] ? 1 : 0;
  }
  const std::uint64_t limit = count <= sample_size ? UINT64_MAX : UINT64_MAX / count * sample_size;
  std::size_t kept_count = 0;
  for (const std::uint64_t feature : std::span(features).first(count)) {
    features[kept_count] = mix_bits(feature);
    kept_count += features[kept_count] <= limit ? 1 : 0;
  }
  features.resize(kept_count);
}

std::size_t count_differences(Row row, Row reference) {
  std::size_t count = 0;
  for (std::size_t symbol = 0; symbol < row.size(); ++symbol)
    count += row[symbol] != reference[symbol] ? 1 : 0;
  return count;
}

}  // namespace

void ReferenceIndex::find_reference(Row row, Search& search) const {
  search.entry = kNoEntry;
  search.reference_row.clear();
  search.candidates.clear();
  search.difference_count = row.size();
  while (search.difference_count > 1 && improve_reference(row, search)) {
  }
}

bool ReferenceIndex::improve_reference(Row row, Search& search) const {
  sample_features(row, search.reference_row, kSampledFeatureCount, search.features);
  std::vector<EntryIndex>& candidates = search.candidates;
  const std::size_t tried_count = candidates.size();
  for (const std::uint64_t feature : search.features) {
    const auto found = first_entries_.find(static_cast<std::uint32_t>(feature));
    if (found != first_entries_.end() && std::ranges::count(candidates, found->second) == 0)
      candidates.push_back(found->second);
  }
  // A later entry tends to refine an earlier one.
  std::ranges::sort(std::span(candidates).subspan(tried_count), std::greater());
  candidates.resize(std::min(candidates.size(), tried_count + kMaxCandidateCount));
  bool has_improved = false;
  for (const EntryIndex candidate : std::span(candidates).subspan(tried_count)) {
    expand_candidate(candidate, search);
    const std::size_t difference_count = count_differences(row, search.candidate_row);
    if (difference_count >= search.difference_count) continue;
    search.entry = candidate;
    search.difference_count = difference_count;
    search.reference_row.swap(search.candidate_row);
    has_improved = true;
  }
  return has_improved;
}

void ReferenceIndex::add_record(ByteSpan record, std::uint64_t file_offset, Row row, Search& search) {
  const std::size_t record_offset = records_.empty() ? 0 : records_.size() - kPaddingSize;
  records_.resize(record_offset);
  records_.append(record);
  records_.append(std::array<std::byte, kPaddingSize>{});
  const bool has_reference = Record(coding_, &records_[record_offset]).get_kind() == RecordKind::kReferring;
  const unsigned chain_length = has_reference ? entries_[search.entry].chain_length + 1 : 0;

  std::size_t added_count = 0;
  if (chain_length < kMaxChainLength) {
    sample_features(row, has_reference ? Row(search.reference_row) : Row(), kOfferedFeatureCount,
                    search.features);
    std::ranges::sort(search.features);
    for (const std::uint64_t feature : search.features) {
      added_count +=
          first_entries_.try_emplace(static_cast<std::uint32_t>(feature), entries_.size()).second ? 1 : 0;
      if (added_count == kSampledFeatureCount) break;
    }
  }
  if (added_count == 0) return records_.resize(record_offset + kPaddingSize);
  entries_.push_back({file_offset, record_offset, chain_length, has_reference ? search.entry : kNoEntry});
}

std::size_t ReferenceIndex::get_memory_bytes() const {
  // Sizes, since capacities depend on the library.
  return entries_.size() * sizeof(Entry) + records_.size() +
         first_entries_.size() * 2 * sizeof(std::uint64_t);
}

void ReferenceIndex::clear() {
  entries_.clear();
  records_.clear();
  first_entries_.clear();
}

void ReferenceIndex::expand_candidate(EntryIndex entry, Search& search) const {
  std::vector<StateNumber>& row = search.candidate_row;
  std::array<EntryIndex, kMaxChainLength> chain{};
  std::size_t length = 0;
  for (; entry != kNoEntry && entry != search.entry; entry = entries_[entry].reference)
    chain[length++] = entry;
  if (entry != kNoEntry) row = search.reference_row;
  row.resize(coding_.symbol_count);
  while (length-- > 0) Record(coding_, &records_[entries_[chain[length]].record_offset]).apply_to_row(row);
}

}  // namespace dfamin::compact
