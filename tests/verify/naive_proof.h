// Results and their certificates in memory.
#pragma once

#include <random>
#include <vector>

#include "automaton/certificate.h"
#include "rows/lineage.h"

namespace dfamin {

/// An input and a Quotient of it, in a form that tests can alter.
struct Proof {
  Automaton input;
  Automaton output;
  std::vector<StateId> state_map;
  std::vector<SearchDepth> search_depths;
  std::vector<Lineage> lineage;
  std::vector<RoundRule> rules;
  std::vector<std::vector<CertificateRecord>> records;  ///< By output state.
};

/// Each row is a label followed by the targets. The start state is 0.
Automaton make_automaton(const std::vector<std::vector<StateId>>& rows);

/// Returns an automaton with up to `max_state_count` states, usually with equivalent states, unreachable
/// states and similar rows.
Automaton generate_automaton(std::mt19937& random, StateId max_state_count);

/// Returns some ascending rules of the rounds 1 to 5, without lanes.
std::vector<RoundRule> draw_rules(std::mt19937& random);

/// Returns a valid proof. Draws the parameters and the missing lanes of `rules` from `seed`.
Proof build_proof(const Automaton& input, std::vector<RoundRule> rules = {}, std::uint32_t seed = 0);

/// Returns the claim that `input` is its own minimal automaton, with the given `lineage`.
Proof claim_minimal(const Automaton& input, std::vector<Lineage> lineage);

/// Replaces or inserts the record of `state` with the round, kind and lane of `record`.
void set_record(Proof& proof, StateId state, const CertificateRecord& record);

}  // namespace dfamin
