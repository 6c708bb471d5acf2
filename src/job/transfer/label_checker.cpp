#include "job/transfer/label_checker.h"

#include <fmt/core.h>

#include <boost/asio/post.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "api/job_tables.h"
#include "job/records/symbol_store.h"
#include "net/rpc.h"
#include "rows/dispatch.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr MethodId kFindUnknownLabelMethod = 310;
/// A node that is silent for longer loses its share to the caller. Half of a client's timeout.
constexpr auto kCallTimeout = 60s;
constexpr auto kPollInterval = 100ms;
/// Each node also reads the table.
constexpr std::size_t kMinSegmentsPerNode = 4;

struct LabelQuery {
  JobId job_id = 0;
  Shape shape;
  std::string symbol_hash;
  SegmentRef table_segment;
  std::vector<SegmentRef> segments;
};

Bytes read_whole_segment(SegmentStore& store, const SegmentRef& segment) {
  const SegmentRange range{segment, 0, segment.size};
  return Bytes(store.read_ranges({&range, 1}).at(0).bytes);
}

/// The tables stay compressed, because they can be a hundred times as large otherwise.
JobSymbols read_tables(SegmentStore& store, const LabelQuery& query) {
  return {query.symbol_hash, std::string(view_as_text(read_whole_segment(store, query.table_segment)))};
}

/// Returns the highest label up to which the label table has all, or nothing if there is no such table.
std::optional<Label> count_consecutive_labels(const JobSymbols& tables) try {
  verify_job_tables(tables);
  Label count = 0;
  const bool has_label_table = visit_job_labels(tables, [&](Label label) {
    if (label == count + 1) count = label;
  });
  return has_label_table ? std::make_optional(count) : std::nullopt;
} catch (const CorruptDataError& error) {
  throw InvalidInputError(fmt::format("tables with the symbol_hash {}: {}", tables.hash, error.what()));
}

/// Holds only the distinct labels of one segment at a time.
std::optional<LabeledState> search_segments(SegmentStore& store, const LabelQuery& query,
                                            const JobSymbols& tables) {
  const RowOperations& operations = get_row_operations(query.shape);
  for (const SegmentRef& segment : query.segments) {
    const Bytes content = read_whole_segment(store, segment);
    boost::unordered_flat_set<Label> unknown_labels;
    operations.find_unknown_label(content, query.shape, [&](Label label) {
      unknown_labels.insert(label);
      return true;
    });
    if (!unknown_labels.empty()) visit_job_labels(tables, [&](Label label) { unknown_labels.erase(label); });
    if (!unknown_labels.empty())
      return operations.find_unknown_label(content, query.shape,
                                           [&](Label label) { return !unknown_labels.contains(label); });
  }
  return std::nullopt;
}

/// Divides `segments` among the nodes, and searches the share of each that fails itself.
std::optional<LabeledState> search_on_all_nodes(const NodeContext& node, SegmentStore& store,
                                                const LabelQuery& query, const Dataset& segments,
                                                const JobSymbols& tables) {
  std::vector<NodeId> node_ids = node.membership.get_view()->get_healthy_node_ids();
  std::erase(node_ids, node.config.address.id);
  std::vector<LabelQuery> queries(1 + std::min(node_ids.size(), segments.size() / kMinSegmentsPerNode),
                                  query);
  for (std::size_t index = 0; index < segments.size(); ++index)
    queries[index % queries.size()].segments.push_back(segments[index].segment);
  std::vector<std::future<Bytes>> calls;
  for (std::size_t index = 0; index + 1 < queries.size(); ++index) {
    calls.push_back(node.transport.call_method(node_ids[index], Lane::kBulk, kFindUnknownLabelMethod,
                                               encode_message(queries[index]), kCallTimeout));
  }
  std::optional<LabeledState> state = search_segments(store, queries.back(), tables);
  for (std::size_t index = 0; index < calls.size() && !state; ++index) {
    while (calls[index].wait_for(kPollInterval) != std::future_status::ready &&
           node.membership.is_connected() && node.membership.get_view()->is_healthy(node_ids[index])) {
    }
    try {
      if (calls[index].wait_for(0s) != std::future_status::ready) throw UnavailableError("it is down");
      state = decode_message<std::optional<LabeledState>>(calls[index].get());
    } catch (const UnavailableError& error) {
      spdlog::debug("node {} has not checked its labels: {}", node_ids[index], error.what());
      state = search_segments(store, queries[index], tables);
    }
  }
  return state;
}

}  // namespace

LabelChecker::LabelChecker(const NodeContext& node, RequestStores& stores) : node_(node), stores_(stores) {
  node_.transport.register_handler(
      kFindUnknownLabelMethod, [this](NodeId, Bytes request, const Responder& responder) {
        boost::asio::post(
            pool_, [this, request = std::move(request), responder] { handle_request(request, responder); });
      });
}

LabelChecker::~LabelChecker() {
  node_.transport.unregister_handler(kFindUnknownLabelMethod);
  stop_source_.request_stop();
  pool_.stop();
  pool_.join();
}

void LabelChecker::handle_request(ByteSpan request, const Responder& responder) const try {
  const auto query = decode_message<LabelQuery>(request);
  const auto store = node_.storage.open_store(query.job_id);
  const std::stop_callback abort_store(stop_source_.get_token(), [&] { store->abort_operations(); });
  responder.send_reply(encode_message(search_segments(*store, query, read_tables(*store, query))));
} catch (const std::exception& error) {
  responder.send_error(error.what());
}

void LabelChecker::require_known_labels(const Job& job, std::span<const PartRecord> parts,
                                        const std::string& symbol_hash) const {
  if (symbol_hash.empty() || std::ranges::none_of(parts, &PartRecord::max_unchecked_label) ||
      parts[0].range.is_shard())
    return;
  const LabelQuery query{job.id, parts[0].range.shape, symbol_hash,
                         read_symbol_segment(node_.etcd, job.name, symbol_hash)};
  if (query.table_segment.size == 0) return;  // Releases before 0.5.0 stored only names, in etcd.
  const auto store = stores_.open_store(job, Retention::kInput);
  const JobSymbols tables = read_tables(*store, query);
  const std::optional<Label> consecutive_count = count_consecutive_labels(tables);
  if (!consecutive_count) return;
  std::vector<PartRecord> unchecked_parts;
  std::ranges::copy_if(
      parts, std::back_inserter(unchecked_parts),
      [count = *consecutive_count](const PartRecord& part) { return part.max_unchecked_label > count; });
  const std::optional<LabeledState> state =
      search_on_all_nodes(node_, *store, query, read_part_segments(*store, unchecked_parts), tables);
  if (!state) return;
  throw InvalidInputError(fmt::format(
      "job {}: label table lacks label {} of state {}, which is in an earlier upload{}", job.name,
      state->label, state->state,
      symbol_hash == job.symbol_hash ? "; delete the job, and upload it with the right table" : ""));
}

}  // namespace dfamin
