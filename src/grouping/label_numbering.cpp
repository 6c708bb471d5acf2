#include "grouping/label_numbering.h"

#include <fmt/core.h>

#include "base/sort.h"
#include "shardfile/rule_sets.h"

namespace dfamin::grouping {
namespace {

constexpr std::uint64_t kBatchBytesPerMatch = 16;
constexpr std::uint64_t kSampleSizePerRank = 32;

using RuleSet = std::span<const RuleId>;

/// A list of sets is the size and then the rules of each.
void append_set(RuleSet rules, Buffer<RuleId>& list) {
  list.push_back(static_cast<RuleId>(rules.size()));
  list.append(rules);
}

std::vector<RuleSet> parse_sets(std::span<const RuleId> list) {
  std::vector<RuleSet> sets;
  for (; !list.empty(); list = list.subspan(1 + list[0])) sets.push_back(list.subspan(1, list[0]));
  return sets;
}

/// Returns pack_pair(row, rule_id) of each match of `rows`, in ascending order.
Buffer<std::uint64_t> collect_matches(const Context& context, const StateNumbering& numbering,
                                      std::span<const StoredPiece> pieces, StateRange rows) {
  Buffer<std::uint64_t> matches;
  ShardPiece decoded;
  Buffer<std::uint32_t> source_rows;
  for (const StoredPiece& piece : pieces) {
    if (!numbering.may_have_rows(piece, rows)) continue;
    decode_shard_piece(piece.read_bytes().bytes, context.shape.symbol_count, decoded);
    const auto [first, end] = numbering.select_sources(decoded.sources, rows);
    numbering.get_row_index().find_indexes(std::span(decoded.sources).subspan(first, end - first),
                                           source_rows);
    for (std::size_t index = first; index < end; ++index) {
      const std::uint32_t row = require_row(source_rows[index - first]);
      for (auto [offset, run_end] = decoded.get_run(index); offset < run_end; ++offset)
        matches.push_back(pack_pair(row, static_cast<RuleId>(decoded.targets[decoded.codes[offset]])));
    }
  }
  sort_keys(matches);
  return matches;
}

void remove_duplicates(Buffer<std::uint64_t>& matches, Buffer<Repetition>& repetitions) {
  std::size_t size = 0;
  for (std::size_t first = 0, end = 0; first < matches.size(); first = end) {
    const std::uint64_t match = matches[first];
    while (end < matches.size() && matches[end] == match) ++end;
    matches[size++] = match;
    if (end - first > 1)
      repetitions.push_back(
          {get_high(match), kMatchSymbol, get_low(match), static_cast<std::uint32_t>(end - first - 1)});
  }
  matches.resize(size);
}

/// Sets `result.labels` to labels of the table that it returns, which has only the sets of this rank.
LabelTable assign_local_labels(const Context& context, const StateNumbering& numbering,
                               std::span<const StoredPiece> pieces, RowLabels& result) {
  const std::uint64_t row_count = numbering.get_ids().size();
  std::uint64_t match_count = 0;
  for (const StoredPiece& piece : pieces) match_count += piece.header.record_count;
  const std::uint64_t batch_size =
      row_count / (match_count * kBatchBytesPerMatch / context.batch_bytes + 1) + 1;
  result.labels.assign(row_count, 0);
  RuleSetIndex sets;
  for (std::uint64_t row = 0; row < row_count; row += batch_size) {
    context.report_step({"collecting rules", row, row_count});
    Buffer<std::uint64_t> matches =
        collect_matches(context, numbering, pieces, {row, std::min(batch_size, row_count - row)});
    remove_duplicates(matches, result.repetitions);
    sets.add_matches(matches, result.labels);
  }
  SortedRuleSets sorted = sets.sort_sets();
  for (Label& label : result.labels) label = sorted.labels[label];
  return std::move(sorted.table);
}

/// Collective. Returns a list with the first set of each rank but 0, or an empty one if no rank has a set.
Buffer<RuleId> choose_splitters(const Context& context, const LabelTable& table) {
  const NumberRange positions = allocate_numbers(context, table.get_labels().size());
  const std::uint64_t spacing = positions.total_count / (context.rank_count * kSampleSizePerRank) + 1;
  Buffer<RuleId> list;
  for (const Label label : table.get_labels()) {
    const std::uint64_t position = positions.first + label - 1;
    if (position % spacing == mix_bits(position / spacing) % spacing)
      append_set(table.find_rules(label), list);
  }
  list = gather_records<RuleId>(context.communicator, list);
  std::vector<RuleSet> sample = parse_sets(list);
  std::ranges::sort(sample, std::ranges::lexicographical_compare);
  Buffer<RuleId> splitters;
  for (Rank rank = 1; rank < context.rank_count && !sample.empty(); ++rank)
    append_set(sample[get_splitter_index(context, rank, sample.size())], splitters);
  return broadcast_records(context.communicator, std::move(splitters));
}

/// Collective. Returns the sets that this rank numbers, by sender.
std::vector<Buffer<RuleId>> send_sets(const Context& context, const LabelTable& table) {
  const Buffer<RuleId> list = choose_splitters(context, table);
  const std::vector<RuleSet> splitters = parse_sets(list);
  Outbox<RuleId> outbox(context.rank_count);
  for (const Label label : table.get_labels()) {
    const RuleSet rules = table.find_rules(label);
    const auto next = std::ranges::upper_bound(splitters, rules, std::ranges::lexicographical_compare);
    append_set(rules, outbox[next - splitters.begin()]);
  }
  return exchange_records(context.communicator, outbox).messages;
}

Dataset store_label_table(const Context& context, const LabelTable& table, std::uint64_t first_position) {
  constexpr std::size_t kMaxPieceRuleCount = 1 << 18;
  const std::span labels = table.get_labels();
  DatasetWriter writer(context.store, Retention::kResult);
  for (std::size_t first = 0, end = 0; first < labels.size(); first = end) {
    for (std::size_t rule_count = 0;
         end < labels.size() && end - first < kMaxMappingPieceSize && rule_count < kMaxPieceRuleCount; ++end)
      rule_count += table.find_rules(labels[end]).size();
    writer.add_piece(first_position + first, end - first,
                     encode_label_piece(table, labels[first], end - first));
  }
  return gather_segments(context, writer.take_segments());
}

}  // namespace

RowLabels assign_labels(const Context& context, const StateNumbering& numbering,
                        std::span<const StoredPiece> pieces) {
  RowLabels result;
  std::vector<Buffer<RuleId>> lists =
      send_sets(context, assign_local_labels(context, numbering, pieces, result));
  context.report_step({"numbering labels"});
  RuleSetIndex sets;
  Outbox<Label> replies(context.rank_count);
  for (Rank rank = 0; rank < context.rank_count; ++rank) {
    const Buffer<RuleId> list = std::move(lists[rank]);
    for (const RuleSet rules : parse_sets(list)) replies[rank].push_back(sets.add_set(rules));
  }
  const SortedRuleSets sorted = sets.sort_sets();
  const NumberRange positions = allocate_numbers(context, sorted.table.get_labels().size());
  if (positions.total_count > UINT32_MAX) {
    throw InvalidInputError(fmt::format("shards have {} distinct rule sets, expected at most {}",
                                        positions.total_count, UINT32_MAX));
  }
  for (Buffer<Label>& reply : replies) {
    for (Label& label : reply) label = static_cast<Label>(positions.first + sorted.labels[label]);
  }
  // The owners ascend with the sets, and so with the local labels.
  const Buffer<Label> labels = concatenate_messages(exchange_records(context.communicator, replies).messages);
  for (Label& label : result.labels) label = label == 0 ? 0 : labels[label - 1];
  result.label_count = positions.total_count;
  result.label_table = store_label_table(context, sorted.table, positions.first);
  return result;
}

}  // namespace dfamin::grouping
