#pragma once

#include "automaton/rule_tables.h"

namespace dfamin::compact {

/// What a compact file has besides its rows.
struct Attachments {
  RuleTables tables;
  std::uint64_t result_digest = 0;  ///< Ties the parts of one automaton together.
};

}  // namespace dfamin::compact
