// Whether a job has the input that a command means. A name alone does not say so: it may still belong to the
// parts of an earlier input, as when a script uses the same name every night.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string_view>

#include "api/upload_types.h"

namespace dfamin {

/// How a command identifies its input, besides the job's name.
struct ExpectedInput {
  JobId job_id = 0;  ///< 0 for any job.
  std::optional<std::uint64_t> digest;
};

std::string describe_different_input(std::string_view name, std::string_view difference);

/// Throws InvalidInputError for a submission that identifies no input. `cause` says what it lacks.
[[noreturn]] void reject_unidentified_input(std::string_view name, std::string_view cause);

/// Throws JobConflictError. `refused_input` and `is_digest_ambiguous` are as in the status.
[[noreturn]] void reject_ambiguous_job(std::string_view name, std::string_view refused_input,
                                       bool is_digest_ambiguous);

/// Returns a remark for the error about an unexpected digest, if the job's formula may be the cause.
std::string_view explain_digest_formula(DigestFormula formula, std::uint32_t symbol_count);

/// Throws InvalidInputError unless the job of `status` is as `expected`. A job that is not sealed has no
/// digest yet, and passes any. One that has refused a different input requires a digest, and passes none if
/// that input had its own.
void require_expected_input(const nlohmann::json& status, const ExpectedInput& expected);

}  // namespace dfamin
