// Comparisons of one member's reply with another member. Each member evaluates a transaction on its own
// database, which has no checksums, so a damaged one can report an outcome that the cluster never had.
//
// `witness` names the other member. All functions throw UnavailableError if it does not answer.
#pragma once

#include "etcd/client/etcd_gateway.h"

namespace dfamin {

/// Whether the history of the witness has the outcome `result` of `transaction` at the same revision.
bool has_same_outcome(EtcdGateway& gateway, const CallOptions& witness, const Transaction& transaction,
                      const TransactionResult& result);

/// Whether the witness answers the range `request` with `result` at the same revision.
bool has_same_range(EtcdGateway& gateway, const CallOptions& witness, const nlohmann::json& request,
                    const RangeResult& result);

}  // namespace dfamin
