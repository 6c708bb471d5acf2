// The factories behind make_generator. They require validated options.
#pragma once

#include <algorithm>
#include <cmath>
#include <memory>

#include "generate/generator.h"
#include "rows/ids.h"

namespace dfamin {

std::unique_ptr<Generator> make_ids_generator(const GeneratorOptions& options);
std::unique_ptr<Generator> make_product_generator(const GeneratorOptions& options);
std::unique_ptr<Generator> make_sink_generator(const GeneratorOptions& options);
std::unique_ptr<Generator> make_random_generator(const GeneratorOptions& options);
std::unique_ptr<Generator> make_cycle_generator(const GeneratorOptions& options);
std::unique_ptr<Generator> make_fibonacci_generator(const GeneratorOptions& options);
std::unique_ptr<Generator> make_mixed_generator(const GeneratorOptions& options);
std::unique_ptr<Generator> make_counter_generator(const GeneratorOptions& options);
std::unique_ptr<Generator> make_literal_generator(const GeneratorOptions& options);
std::unique_ptr<Generator> make_layered_generator(const GeneratorOptions& options);

/// Returns `state_count / reduction`, rounded, and at least 1.
inline StateId reduce_state_count(StateId state_count, double reduction) {
  return std::max<StateId>(1, std::llround(state_count / reduction));
}

}  // namespace dfamin
