// Whether a job has the input that a command means. Once a job has refused a different input, its name is
// ambiguous: the command may mean that input, as when a script uses the same name every night. So it is
// after an upload to a sealed job has died before its rows were compared.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string_view>

#include "automaton/digest_formula.h"

namespace dfamin {

/// Is in the message of each refusal that shows no difference in the header, the rows or the symbol names.
inline constexpr std::string_view kOtherDivisionRemark = "the parts are divided differently";

std::string describe_different_input(std::string_view name, std::string_view difference);

/// Throws JobConflictError. `refused_input` and `is_digest_ambiguous` are as in the status.
[[noreturn]] void reject_ambiguous_job(std::string_view name, std::string_view refused_input,
                                       bool is_digest_ambiguous);

/// Throws JobConflictError.
[[noreturn]] void reject_unconfirmed_upload(std::string_view name, std::uint32_t first_state,
                                            std::uint32_t end_state, bool may_have_other_names);

/// Returns a remark for the error about an unexpected digest, if the job's formula may be the cause.
std::string_view explain_digest_formula(DigestFormula formula, std::uint32_t symbol_count);

/// Throws InvalidInputError unless the job of `status` has `expected_digest`, or there is no such expectation
/// and the job has refused no input. A job that is not sealed has no digest yet, and passes any expectation.
/// No expectation passes if the job has refused an input with its own digest.
void require_expected_input(const nlohmann::json& status, std::optional<std::uint64_t> expected_digest);

}  // namespace dfamin
