// Converts between etcd's own revision numbers and Revisions, which have the generation in their high bits.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "etcd/client/etcd_client.h"

namespace dfamin {

/// A JSON array with the first Revision of each generation in this database. A rebuilt one has one element.
/// Release 0.4.0 recovered a database in place, and appended an element each time.
inline constexpr const char* kStartRevisionsKey = "scrubbed/cluster/recoveries";
/// The nonce of a rebuilt database.
inline constexpr const char* kNonceKey = "mirrored/generation-nonce";

class RevisionOffset {
 public:
  RevisionOffset() = default;
  /// The arguments are the entries of the two keys; each has at most one element.
  RevisionOffset(const std::vector<KeyValue>& start_revisions, const std::vector<KeyValue>& nonce);

  Generation get_generation() const;

  const std::vector<Revision>& get_start_revisions() const { return start_revisions_; }
  /// Returns the first Revision of this database that follows a recovery which only it, or only the database
  /// with `other_start_revisions`, has been through.
  std::optional<Revision> find_divergence(const std::vector<Revision>& other_start_revisions) const;

  /// Returns the Revision of one of etcd's own numbers.
  Revision translate_number(std::int64_t number) const;
  /// Replaces the revisions in `request` by etcd's own numbers.
  nlohmann::json translate_request(nlohmann::json request) const;
  /// The inverse.
  nlohmann::json translate_reply(nlohmann::json reply) const;

  /// A condition of a transaction that is false in every other generation, where revision numbers repeat.
  nlohmann::json encode_generation_condition() const;

 private:
  std::vector<Revision> start_revisions_;
  std::uint64_t nonce_ = 0;
};

/// The first writes to a new etcd. The client that sends them must make no other call.
std::vector<Operation> make_generation_writes(Generation generation);

}  // namespace dfamin
