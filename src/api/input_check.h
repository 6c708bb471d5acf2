// Whether a job has the input that a command means. Once a job has refused a different input, its name is
// ambiguous: the command may mean that input, as when a script uses the same name every night.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string_view>

namespace dfamin {

/// Throws JobConflictError.
[[noreturn]] void reject_different_input(std::string_view name, std::string_view difference);

/// Throws JobConflictError for a command that has no expected digest. `refused_input` is as in the status.
[[noreturn]] void reject_ambiguous_job(std::string_view name, std::string_view refused_input);

/// Throws InvalidInputError unless the job of `status` has `expected_digest`, or there is no such expectation
/// and the job has refused no input. A job that is not sealed has no digest yet, and passes any expectation.
void require_expected_input(const nlohmann::json& status, std::optional<std::uint64_t> expected_digest);

}  // namespace dfamin
