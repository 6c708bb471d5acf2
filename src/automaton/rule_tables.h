#pragma once

#include "automaton/byte_classes.h"
#include "automaton/label_table.h"

namespace dfamin {

/// What gives the labels and the symbols of an automaton their meaning.
struct RuleTables {
  std::optional<LabelTable> label_table;
  std::optional<ByteClasses> byte_classes;
};

}  // namespace dfamin
