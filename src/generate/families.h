// The factories behind make_generator. They require validated options.
//
// StateNumber is a state of the whole automaton, and StateId one of a factor that is held in memory.
#pragma once

#include <algorithm>
#include <cmath>
#include <memory>
#include <string_view>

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
inline StateNumber reduce_state_count(StateNumber state_count, double reduction) {
  return std::max<StateNumber>(1, std::llround(static_cast<double>(state_count) / reduction));
}

/// Throws InvalidInputError if `bytes` exceeds `memory_limit_bytes`. `purpose` ends the message.
void require_table_memory(const GeneratorOptions& options, std::uint64_t bytes, std::string_view purpose);

/// Throws InvalidInputError unless the labels 1 to `label_count` exist. A greater `depth` must need fewer.
void require_label_count(const GeneratorOptions& options, std::uint64_t label_count);

}  // namespace dfamin
