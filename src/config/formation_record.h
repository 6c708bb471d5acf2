// The evidence that a cluster has formed, with its latest voters. It must outlast the loss or the restore of
// a node's data, so there is one copy in the runtime directory and one beside node.toml.
#pragma once

#include "config/etcd_history.h"
#include "config/node_config.h"

namespace dfamin {

/// The current and the desired voters.
struct VoterList {
  std::int64_t revision = 0;
  std::vector<NodeAddress> addresses;
  std::size_t current_count = 0;  ///< 0 if unknown.
  EtcdHistory history;  ///< Of the etcd of these voters. Empty in a list of release 0.4.0 or earlier.

  /// The list of an earlier release has its generation only in `revision`.
  EtcdHistory get_full_history() const {
    EtcdHistory full_history = history;
    full_history.generation.counter = std::max(history.generation.counter, get_generation_counter(revision));
    return full_history;
  }

  /// Until the records are stored, only the databases of these voters have the jobs. So a history that lacks
  /// the ID of one is a fork from before a growth, and must not replace them. 0 once the records are stored.
  std::uint64_t get_required_id_count() const {
    if (revision <= 0 || addresses.empty() || history.has_stored_records()) return 0;
    return std::uint64_t{std::ranges::max(addresses, {}, &NodeAddress::id).id} + 1;
  }

  /// What a history must contain to continue that of these voters.
  EtcdHistory get_required_history() const {
    EtcdHistory required_history = history;
    if (!history.has_stored_records())
      required_history.member_changes.node_id_count = get_required_id_count();
    return required_history;
  }

  /// False in both directions for the lists of two forks that have each changed their members.
  bool supersedes(const VoterList& other) const {
    // Voters that were rolled back and then upgraded have a member list, which the later voters lack.
    if (!other.history.has_stored_records() && history.generation.nonce == 0 && revision < other.revision)
      return false;
    return get_full_history().may_follow(other.revision) && history.contains(other.get_required_history()) &&
           (!other.history.contains(history) || revision > other.revision);
  }
};

bool has_formation_record(const NodeConfig& config);
/// Whether a write beside node.toml succeeds.
bool can_record_formation(const NodeConfig& config);

/// Writes the copy beside node.toml if that is missing and possible. For the operator's directory.
void record_formation_beside_config(const NodeConfig& config);
/// Writes both copies, as far as possible. Empty `voters` replace no others. Thread-safe.
void record_formation(const NodeConfig& config, const VoterList& voters = {});

/// Adds the ID of the node's admitted record store to the copy beside node.toml, if possible. Thread-safe.
void record_store_id(const NodeConfig& config, std::uint64_t store_id);
/// Returns 0 if there is none.
std::uint64_t read_recorded_store_id(const NodeConfig& config);

/// Of the newer copy; empty if there is none.
VoterList read_recorded_voters(const NodeConfig& config);

/// Whether the node has formation records, but only copies, so it may have missed later voters.
bool are_recorded_voters_restored(const NodeConfig& config);

}  // namespace dfamin
