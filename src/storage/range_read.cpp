#include "storage/range_read.h"

#include <bitset>

#include "base/hash.h"
#include "storage/erasure_code.h"

namespace dfamin::storage {

void RangeRead::refresh_sources(const PlacementLog& placement, NodeId reader) {
  const SegmentRef& segment = range_.fragment.segment;
  std::vector<FragmentHolders> fragments =
      locate_sources(placement.get_job_log(range_.fragment.job_id), segment);
  if (fragments.empty()) return;
  const std::size_t rotation = (mix_bits(get_locator(segment).segment_id) + reader) % fragments.size();
  std::rotate(fragments.begin(), fragments.begin() + rotation, fragments.end());

  std::vector<Source> candidates;
  for (const FragmentHolders& fragment : fragments) {
    for (auto node = fragment.holders.rbegin(); node != fragment.holders.rend(); ++node) {
      const auto position = *node == reader ? candidates.begin() : candidates.end();
      candidates.insert(position, {*node, static_cast<std::uint8_t>(fragment.fragment_index)});
    }
  }
  const std::size_t known_count = sources_.size();
  for (const Source& candidate : candidates) {
    const bool is_known =
        std::any_of(sources_.begin(), sources_.begin() + known_count, [&](const Source& source) {
          return source.node == candidate.node && source.fragment_index == candidate.fragment_index;
        });
    if (!is_known) sources_.push_back(candidate);
  }
  for (Source& source : sources_) {
    if (source.state == SourceState::kFailed) source.state = SourceState::kUntried;
  }
}

std::vector<std::size_t> RangeRead::select_sources(const std::function<HolderHealth(NodeId)>& get_health,
                                                   HolderHealth worst_health) const {
  std::vector<std::size_t> selected;
  for (std::uint8_t health = 0; selected.empty() && HolderHealth{health} <= worst_health; ++health) {
    selected = find_sufficient_sources([&](const Source& source) {
      return source.state == SourceState::kReceived || get_health(source.node) <= HolderHealth{health};
    });
  }
  return selected;
}

void RangeRead::receive_bytes(std::size_t source_index, SharedBytes bytes) {
  sources_[source_index].state = SourceState::kReceived;
  sources_[source_index].bytes = std::move(bytes);
  const std::vector<std::size_t> received =
      find_sufficient_sources([](const Source& source) { return source.state == SourceState::kReceived; });
  if (received.empty()) return;

  if (received.size() == 1) {
    result_ = sources_[received.front()].bytes;
  } else {
    std::vector<SourceFragment> inputs;
    inputs.reserve(received.size());
    for (const std::size_t index : received) {
      inputs.push_back({sources_[index].fragment_index, sources_[index].bytes.bytes.data()});
    }
    Bytes output(range_.size);
    const TargetFragment target{static_cast<std::uint32_t>(range_.fragment.index), output.data()};
    compute_fragments(inputs, {&target, 1}, range_.size);
    result_ = share_bytes(std::move(output));
  }
  sources_ = std::vector<Source>();
}

bool RangeRead::is_direct(const Source& source) const {
  return source.fragment_index == range_.fragment.index ||
         get_locator(range_.fragment.segment).data_count == 1;
}

std::vector<std::size_t> RangeRead::find_sufficient_sources(
    const std::function<bool(const Source&)>& is_eligible) const {
  const std::size_t data_count = get_locator(range_.fragment.segment).data_count;
  std::vector<std::size_t> selected;
  std::bitset<256> is_selected_fragment;
  for (const SourceState state : {SourceState::kReceived, SourceState::kPending, SourceState::kUntried}) {
    for (std::size_t index = 0; index < sources_.size(); ++index) {
      const Source& source = sources_[index];
      if (source.state != state || is_selected_fragment[source.fragment_index] || !is_eligible(source))
        continue;
      if (is_direct(source)) return {index};
      is_selected_fragment[source.fragment_index] = true;
      selected.push_back(index);
    }
  }
  selected.resize(selected.size() < data_count ? 0 : data_count);
  return selected;
}

}  // namespace dfamin::storage
