#include "compact/record.h"

#include <algorithm>

namespace dfamin::compact {
namespace {

/// A record of up to this many patches is not worth an attempt without its reference.
constexpr std::size_t kMaxCheapPatchCount = 2;

void append_integer(Bytes& output, std::uint64_t value, std::size_t size) {
  output.append(std::as_bytes(std::span(&value, 1)).first(size));
}

void append_head(Bytes& output, std::uint64_t head, std::size_t size, Label label) {
  append_integer(output, head | (label != 0 ? 4 : 0), size);
  if (label != 0) append_integer(output, label, sizeof label);
}

/// Returns the end of the patches that have the target of `first`.
template <typename Iterator>
Iterator find_target_end(Iterator first, Iterator end) {
  return std::find_if(first, end, [&](const auto& patch) { return patch.target != first->target; });
}

}  // namespace

void Record::apply_to_row(std::span<StateNumber> row) const {
  if (get_kind() == RecordKind::kFull) {
    // The stores to `row` cannot change these copies.
    const RecordCoding coding = coding_;
    const Record record(coding, bytes_);
    for (std::size_t symbol = 0; symbol < row.size(); ++symbol) row[symbol] = record.get_full_target(symbol);
    return;
  }
  if (get_kind() == RecordKind::kConstant) std::ranges::fill(row, get_base());
  const std::byte* symbols = get_body();
  const std::byte* targets = symbols + get_single_count() * coding_.symbol_bytes;
  const std::byte* sets = targets + get_single_count() * coding_.target_bytes;
  // In reverse, because find_patch returns the first of two patches for one symbol.
  for (std::size_t index = get_set_count(); index-- > 0;) {
    const std::byte* set = sets + index * get_set_size();
    const StateNumber target = load_target(set + coding_.bitmap_bytes, 0);
    for (std::size_t first = 0; first < row.size(); first += 64) {
      std::uint64_t bits = load_integer<std::uint64_t>(set + first / 8) &
                           ~std::uint64_t{0} >> (64 - std::min<std::size_t>(row.size() - first, 64));
      for (; bits != 0; bits &= bits - 1) row[first + std::countr_zero(bits)] = target;
    }
  }
  for (std::size_t index = get_single_count(); index-- > 0;) {
    const std::size_t symbol = load_integer<std::uint16_t>(symbols + index * coding_.symbol_bytes) &
                               ((1U << 8 * coding_.symbol_bytes) - 1);
    if (symbol < row.size()) row[symbol] = load_target(targets, index);
  }
}

RecordKind RecordEncoder::append_record(Label label, Row row, Row reference, Bytes& output) {
  std::size_t referring_size = SIZE_MAX;
  referring_.singles.clear();
  for (std::uint32_t symbol = 0; symbol < reference.size(); ++symbol) {
    if (row[symbol] != reference[symbol]) referring_.singles.push_back({row[symbol], symbol});
  }
  const bool is_cheap = !reference.empty() && referring_.singles.size() <= kMaxCheapPatchCount;
  if (!reference.empty()) referring_size = group_patches(referring_);
  const std::size_t constant_size = is_cheap ? SIZE_MAX : draft_constant_record(row);

  // A full record is the fastest to read, and the best reference.
  if (std::min(referring_size, constant_size) > row.size() * coding_.target_bytes / 2) {
    append_head(output, static_cast<unsigned>(RecordKind::kFull), 1, label);
    for (const StateNumber target : row) append_integer(output, target, coding_.target_bytes);
    return RecordKind::kFull;
  }
  const Draft& draft = constant_size <= referring_size ? constant_ : referring_;
  append_draft(label, draft, output);
  return draft.kind;
}

void RecordEncoder::set_reference_distance(std::byte* record, std::uint64_t distance) {
  std::memcpy(record + 2, &distance, RecordCoding::kBaseBits / 8);
}

std::size_t RecordEncoder::group_patches(Draft& draft) const {
  const std::size_t single_size = coding_.symbol_bytes + coding_.target_bytes;
  const std::size_t set_size = coding_.bitmap_bytes + coding_.target_bytes;
  std::sort(draft.singles.begin(), draft.singles.end());
  draft.set_members.clear();
  draft.set_count = 0;
  auto kept_end = draft.singles.begin();
  for (auto first = draft.singles.begin(); first != draft.singles.end();) {
    const auto end = find_target_end(first, draft.singles.end());
    if ((end - first) * single_size > set_size && draft.set_count < RecordCoding::kMaxSetCount) {
      draft.set_members.insert(draft.set_members.end(), first, end);
      ++draft.set_count;
      first = end;
    }
    while (first != end) *kept_end++ = *first++;
  }
  draft.singles.erase(kept_end, draft.singles.end());
  if (draft.singles.size() > RecordCoding::kMaxSingleCount) return SIZE_MAX;
  return RecordCoding::kHeadBytes + draft.singles.size() * single_size + draft.set_count * set_size;
}

std::size_t RecordEncoder::draft_constant_record(Row row) {
  std::vector<Patch>& patches = constant_.singles;
  patches.clear();
  for (std::uint32_t symbol = 0; symbol < row.size(); ++symbol) patches.push_back({row[symbol], symbol});
  std::sort(patches.begin(), patches.end());
  std::span<Patch> longest_run;
  for (auto first = patches.begin(); first != patches.end();) {
    const auto end = find_target_end(first, patches.end());
    if (end - first > std::ssize(longest_run)) longest_run = std::span(first, end);
    first = end;
  }
  constant_.base = longest_run.front().target;
  std::erase_if(patches, [&](const Patch& patch) { return patch.target == constant_.base; });
  return group_patches(constant_);
}

void RecordEncoder::append_draft(Label label, const Draft& draft, Bytes& output) const {
  append_head(
      output,
      static_cast<unsigned>(draft.kind) | draft.set_count << 3 | draft.singles.size() << 8 | draft.base << 16,
      RecordCoding::kHeadBytes, label);
  for (const Patch& patch : draft.singles) append_integer(output, patch.symbol, coding_.symbol_bytes);
  for (const Patch& patch : draft.singles) append_integer(output, patch.target, coding_.target_bytes);
  for (auto first = draft.set_members.begin(); first != draft.set_members.end();) {
    const StateNumber target = first->target;
    std::array<std::byte, kMaxSymbolCount / 8> bitmap{};
    for (const auto end = find_target_end(first, draft.set_members.end()); first != end; ++first)
      bitmap[first->symbol / 8] |= std::byte{1} << first->symbol % 8;
    output.append(std::span(bitmap).first(coding_.bitmap_bytes));
    append_integer(output, target, coding_.target_bytes);
  }
}

}  // namespace dfamin::compact
