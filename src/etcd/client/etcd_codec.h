// Keys, entries and transactions in the JSON of etcd's gateway.
#pragma once

#include <nlohmann/json.hpp>

#include "etcd/client/etcd_client.h"

namespace dfamin {

/// The gateway writes 64-bit integers as strings and omits zeros.
std::uint64_t get_integer(const nlohmann::json& object, const char* key);
Revision get_revision(const nlohmann::json& reply);

nlohmann::json encode_key(const std::string& key);
nlohmann::json encode_prefix(const std::string& prefix);
/// The keys that `operation` reads or writes.
nlohmann::json encode_range(const Operation& operation);
nlohmann::json encode_condition(const Compare& condition);
/// Holds if `key` exists and has `value`.
nlohmann::json encode_value_condition(const std::string& key, const std::string& value);
nlohmann::json encode_transaction(const Transaction& transaction);
/// A transaction with a put in the branch that never runs. It passes through the Raft log, and creates no
/// revision.
nlohmann::json encode_barrier();

KeyValue decode_unchecked_entry(const nlohmann::json& entry);
/// Makes the value of `entry`, as etcd stores it, the written one. Returns whether its checksum is right.
bool remove_checksum(KeyValue& entry);
// These throw DamagedMemberError.
KeyValue decode_entry(const nlohmann::json& encoded);
RangeResult decode_range(nlohmann::json& reply);
TransactionResult decode_transaction(nlohmann::json& reply, Revision revision);

}  // namespace dfamin
