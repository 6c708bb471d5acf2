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
  std::optional<std::uint64_t> table_digest;  ///< Only with a `digest`. The two are the full digest.
};

/// Returns the start of `symbol_hash`, that of JobSymbols, or 0 if it is empty.
std::uint64_t get_table_digest(std::string_view symbol_hash);

/// Sets the digests of `expected`. Throws InvalidInputError unless `text` is a digest or a full digest.
void parse_expected_digest(std::string_view text, ExpectedInput& expected);

/// Throws InvalidInputError if `expected` has another table digest than `symbol_hash`.
void require_table_digest(std::string_view symbol_hash, const ExpectedInput& expected);

/// Throws InvalidInputError unless a job whose JobSymbols have `job_hash` has those of `expected_hash`. A job
/// without `records_symbol_names` may have got its names after a command that had none.
void require_symbol_hash(std::string_view name, std::string_view job_hash, bool records_symbol_names,
                         std::string_view expected_hash);

/// Throws InvalidInputError for tables that are given to a job without `records_symbol_names`.
[[noreturn]] void reject_tables_of_old_job(std::string_view name);

std::string describe_different_input(std::string_view name, std::string_view difference);

/// Throws InvalidInputError for a submission that identifies no input. `cause` says what it lacks.
[[noreturn]] void reject_unidentified_input(std::string_view name, std::string_view cause);

/// Throws JobConflictError. `refused_input` and `is_digest_ambiguous` are as in the status.
[[noreturn]] void reject_ambiguous_job(std::string_view name, std::string_view refused_input,
                                       bool is_digest_ambiguous);

/// Returns a remark for the error about an unexpected digest, if the job's formula may be the cause.
std::string_view explain_digest_formula(DigestFormula formula, std::uint32_t symbol_count);

/// Throws InvalidInputError unless the job of `status` is as `expected`. A job that is not sealed has no
/// digest yet, and passes any. One that has refused a different input requires a digest. If that input had
/// the job's own, it also requires the ID, or a table digest if that tells the two apart. The caller compares
/// the table digest.
void require_expected_input(const nlohmann::json& status, const ExpectedInput& expected);

}  // namespace dfamin
