// Builds results and certificates in memory, with exact signatures and without the engine.
#pragma once

#include <random>
#include <vector>

#include "automaton/certificate.h"
#include "rows/lineage.h"

namespace dfamin {

struct Jump {
  std::uint32_t round = 1;
  JumpRule rule = JumpRule::kDistance;
  std::uint32_t symbol = 0;
  std::vector<JumpRecord> records;  ///< One per output state.
};

/// An input and a Quotient of it, in a form that tests can alter.
struct Proof {
  Automaton input;
  Automaton output;
  std::vector<StateId> state_map;
  std::vector<SearchDepth> search_depths;
  std::vector<Lineage> lineage;
  std::vector<Jump> jumps;
  std::vector<std::vector<TraceWord>> trace_passes;  ///< By input state, for the seed 0.
};

/// Each row is a label followed by the targets. The start state is 0.
Automaton make_automaton(const std::vector<std::vector<StateId>>& rows);

/// Returns an automaton with up to `max_state_count` states, usually with equivalent states, unreachable
/// states and similar rows.
Automaton generate_automaton(std::mt19937& random, StateId max_state_count);

/// Returns a valid proof. Draws the parameters of `jumps` from `seed`, and computes their records.
Proof build_proof(const Automaton& input, std::vector<Jump> jumps = {}, std::uint32_t seed = 0);

/// Returns the claim that `input` is its own minimal automaton, with the given `lineage`.
Proof claim_minimal(const Automaton& input, std::vector<Lineage> lineage);

/// Modulo kPathHashModulus.
std::uint64_t raise_to_power(std::uint64_t base, std::uint64_t exponent);

/// Sets the values of the active records of `jump` to the solution of its equation.
void solve_jump(const Automaton& output, Jump& jump);

}  // namespace dfamin
