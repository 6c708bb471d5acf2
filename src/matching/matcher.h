#pragma once

#include "automaton/byte_classes.h"
#include "automaton/label_table.h"

namespace dfamin {

/// An automaton with its rules and byte classes, however it is stored. Thread-safe.
class Matcher {
 public:
  virtual ~Matcher() = default;

  virtual const ByteClasses& get_byte_classes() const = 0;
  virtual StateNumber get_start_state() const = 0;
  /// Requires a `symbol` of get_byte_classes.
  virtual StateNumber get_target(StateNumber state, std::uint32_t symbol) const = 0;
  /// Returns ascending rules, which last as long as the matcher.
  virtual std::span<const RuleId> get_rules(StateNumber state) const = 0;
};

}  // namespace dfamin
