#pragma once

#include <boost/asio/thread_pool.hpp>

#include "job/records/part_table.h"
#include "job/transfer/request_stores.h"

namespace dfamin {

/// Checks a job's label table against the parts that were uploaded without it. The healthy nodes share the
/// segments that have to be read. Thread-safe.
class LabelChecker {
 public:
  LabelChecker(const NodeContext& node, RequestStores& stores);
  ~LabelChecker();

  /// Throws InvalidInputError if the stored tables with `symbol_hash`, which may be empty, have a label table
  /// that lacks a label of `parts`. Requires that those are readable.
  void require_known_labels(const Job& job, std::span<const PartRecord> parts,
                            const std::string& symbol_hash) const;

 private:
  void handle_request(ByteSpan request, const Responder& responder) const;

  const NodeContext node_;
  RequestStores& stores_;
  std::stop_source stop_source_;
  boost::asio::thread_pool pool_{1};
};

}  // namespace dfamin
