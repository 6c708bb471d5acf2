#include "verify/kernels/ancestry.h"

#include "shard/gather.h"
#include "verify/checks/lineage.h"
#include "verify/kernels/shared_forest.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// The first column of a reply has one for each state. The second has the parents that the requested ranges
/// need, and the third the records in those ranges.
struct FetchedState {
  Birth birth;
  std::uint32_t record_count;
};

template <typename Value>
std::span<const Value> read_values(ByteReader& reader, std::size_t count) {
  return {reinterpret_cast<const Value*>(reader.read_bytes(count * sizeof(Value)).data()), count};
}

/// Reuses the memory of `states`, which must be less than 2^32.
Buffer<std::uint32_t> convert_to_indexes(Buffer<StateId> states) {
  Buffer<std::uint32_t> words = std::move(states).reinterpret_as<std::uint32_t>();
  for (std::size_t index = 0; kWordsPerId > 1 && index < words.size() / kWordsPerId; ++index)
    words[index] = words[index * kWordsPerId];
  words.resize(words.size() / kWordsPerId);
  return words;
}

/// The rules [`first`, `end`) of the records [`first_record`, `end_record`) of a LocalCertificate.
struct RecordSelection {
  std::uint32_t first_record;
  std::uint32_t end_record;
  std::uint32_t first_rule;
  std::uint32_t end_rule;
  std::uint32_t request;
};

/// Returns the selected records, and counts them in `replies`. `selections` ascend.
Buffer<Record> copy_records(const LocalCertificate& certificate, std::span<const RecordSelection> selections,
                            std::span<FetchedState> replies) {
  std::size_t max_count = 0;
  for (const RecordSelection& selection : selections)
    max_count += selection.end_record - selection.first_record;
  Buffer<Record> records(max_count);
  Record* end = records.data();
  RecordCursor cursor(certificate);
  // Among hundreds of ranks, a request has only a few states in each piece.
  RecordCursor prefetch_cursor(certificate);
  for (std::size_t index = 0, prefetched_count = 0; index < selections.size(); ++index) {
    for (; prefetched_count < std::min(index + 2 * kPrefetchDistance, selections.size()); ++prefetched_count)
      prefetch_cursor.prefetch_records(selections[prefetched_count].first_record,
                                       selections[prefetched_count].end_record);
    const auto [first_record, end_record, first_rule, end_rule, request] = selections[index];
    const std::span<const Record> all_records = cursor.read_records(first_record, end_record);
    const Record* const begin = end;
    for (const Record& record : all_records) {
      *end = record;
      end += static_cast<std::size_t>(record.key.get_rule_index() - first_rule < end_rule - first_rule);
    }
    replies[request].record_count = narrow_cast(end - begin);
  }
  records.resize(end - records.data());
  return records;
}

/// Returns each of `states` once, in ascending order, with the union of its `ranges`. Calls
/// `visit(position, index)` with the index of each of `states` in the result.
AncestorRequest merge_duplicates(std::span<const StateId> states, std::span<const RoundRange> ranges,
                                 auto visit) {
  DistinctStates distinct(states);
  AncestorRequest merged;
  merged.ranges.assign(distinct.get_count(), {});
  distinct.take_indexes([=, merged_ranges = merged.ranges.data()](std::size_t position, std::uint32_t index) {
    merged_ranges[index].include_range(ranges[position]);
    visit(position, index);
  });
  merged.states = distinct.take_states();
  return merged;
}

}  // namespace

Ancestry::Ancestry(const Context& context, const StripedLayout& layout, LocalCertificate certificate)
    : rules_(context.task.quotient.rules),
      // The last round only selects records.
      range_length_count_(context.task.quotient.rules.empty() ? 1 : 8),
      memory_size_(certificate.get_memory_size()),
      certificate_(layout.append_stripes(std::move(certificate))),
      shared_forest_(build_shared_forest(context, certificate_)),
      lookup_(context.shard, std::bind_front(&StripedLayout::find_owner, &layout), layout.get_ranges(),
              std::bind_front(&Ancestry::answer_request, this)) {}

CheckedLookup::Message Ancestry::answer_request(std::span<const std::uint32_t> indexes,
                                                std::span<const SearchDepth> range_codes) const {
  if (range_codes.size() != indexes.size()) throw CorruptDataError("a lookup of ancestors has no ranges");
  const LocalCertificate::Origin* origins = certificate_.origins.data();
  Buffer<FetchedState> replies(indexes.size());
  Buffer<PackedId> parents(indexes.size());
  Buffer<RecordSelection> selections(indexes.size());
  PackedId* parent = parents.data();
  RecordSelection* selection = selections.data();
  std::size_t prefetched_count = 0;
  for (std::uint32_t request = 0; request < indexes.size(); ++request) {
    for (; prefetched_count < std::min(request + 3 * kPrefetchDistance, indexes.size()); ++prefetched_count) {
      prefetch_to_l2(&origins[indexes[prefetched_count]]);
      prefetch_to_l2(&origins[indexes[prefetched_count] + 1].first_record);
    }
    const LocalCertificate::Origin* origin = &origins[indexes[request]];
    const RoundRange range =
        RoundRange::decode_range(get_low_bits(range_codes[request]), range_length_count_);
    replies[request] = {origin->birth, 0};
    *parent = origin->parent;
    parent += static_cast<std::size_t>(range.needs_parent(origin->birth));
    *selection = {origin[0].first_record, origin[1].first_record,
                  rules_.find_first_rule(range.get_first_round()),
                  rules_.find_first_rule(range.get_last_round() + 1), request};
    selection += static_cast<std::size_t>(origin[0].first_record != origin[1].first_record);
  }
  parents.resize(parent - parents.data());
  Buffer<Record> records;
  try {
    records = copy_records(certificate_, {selections.data(), selection}, replies);
  } catch (const ScratchError& error) {
    has_scratch_error_ = true;
    throw CorruptDataError(error.what());
  }
  return {CheckedLookup::Column::wrap_records(std::move(replies)),
          CheckedLookup::Column::wrap_records(std::move(parents)),
          CheckedLookup::Column::wrap_records(std::move(records))};
}

Ancestry::ParentLevel Ancestry::fetch_level(const AncestorRequest& request, AncestorForest& forest) const {
  const std::span<const StateId> states = request.states;
  const std::span<const RoundRange> ranges = request.ranges;
  std::uint32_t node_index = narrow_cast(forest.nodes.size());
  forest.resize_arrays(node_index + states.size(), forest.record_keys.size());
  Buffer<SearchDepth> range_codes(ranges.size());
  std::ranges::transform(ranges, range_codes.begin(),
                         [&](RoundRange range) { return range.encode_range(range_length_count_); });

  // Not one initializer: GCC 12 destroys a nested aggregate with a constant member twice if a later member
  // throws.
  ParentLevel level;
  level.request.ranges.resize(states.size());
  level.children.resize(states.size());
  level.request.states.reserve(states.size());
  const RoundRange* next_range = ranges.data();
  lookup_.fetch_replies(
      states, range_codes, [&](std::span<const StateId> run, CheckedLookup::ColumnReaders& readers) {
        const FetchedState* reply = read_values<FetchedState>(readers[0], run.size()).data();
        const std::size_t first_record = forest.record_keys.size();
        std::size_t end_record = first_record;
        std::size_t parent_count = level.request.states.size();
        std::uint32_t index = node_index;
        for (const RoundRange range :
             std::span(std::exchange(next_range, next_range + run.size()), run.size())) {
          const auto [birth, record_count] = *reply++;
          forest.nodes[index] = {run[index - node_index], birth, index, get_low_bits(end_record)};
          end_record += record_count;
          level.request.ranges[parent_count] = range.get_parent_range(birth);
          level.children[parent_count] = index++;
          parent_count += static_cast<std::size_t>(range.needs_parent(birth));
        }
        node_index = index;
        level.request.states.append(
            read_values<StateId>(readers[1], parent_count - level.request.states.size()));
        forest.resize_arrays(forest.nodes.size(), end_record);
        forest.set_records(first_record, read_values<Record>(readers[2], end_record - first_record));
      });
  level.children.resize(level.request.states.size());
  return level;
}

ForestSelection Ancestry::select_states(AncestorRequest request) const {
  ForestSelection selection{shared_forest_};
  if (!shared_forest_) {
    AncestorRequest merged =
        merge_duplicates(request.states, request.ranges,
                         [states = request.states.data()](std::size_t position, std::uint32_t index) {
                           states[position] = index;
                         });
    AncestorForest forest;
    // Usually enough for all levels.
    forest.resize_arrays(std::min<std::size_t>(merged.states.size() * 7 / 4, kHasDistance - 1),
                         rules_.is_empty() ? 0 : merged.states.size() * 7 / 8);
    forest.resize_arrays(0, 0);
    ParentLevel level = fetch_level(std::exchange(merged, {}), forest);
    for (std::uint32_t distance = 1; !level.children.empty(); ++distance) {
      if (distance > kMaxLineageDepth) reject_depth();
      const std::uint32_t first_index = narrow_cast(forest.nodes.size());
      merged = merge_duplicates(level.request.states, level.request.ranges,
                                [=, nodes = forest.nodes.data(), children = level.children.data()](
                                    std::size_t position, std::uint32_t index) {
                                  nodes[children[position]].parent_index = first_index + index;
                                });
      level.request = {};
      ParentLevel next_level = fetch_level(std::exchange(merged, {}), forest);
      for (const std::uint32_t index : level.children)
        check_birth(forest.nodes[index].birth, forest.nodes[forest.nodes[index].parent_index]);
      level = std::move(next_level);
    }
    const std::uint32_t node_count = narrow_cast(forest.nodes.size());
    forest.append_padding();
    forest.record_rules.resize(rules_.is_empty() ? 0 : node_count);
    forest.find_own_rules(0, node_count);
    forest.inherit_rules_backwards(rules_);
    selection.forest = std::make_shared<AncestorForest>(std::move(forest));
  }
  selection.handles = convert_to_indexes(std::move(request.states));
  selection.forest->add_marks(rules_, request.ranges, selection.handles);
  return selection;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
