#include "api/input_check.h"

#include <fmt/core.h>

#include "api/job_service.h"
#include "automaton/digest.h"

namespace dfamin {

std::string describe_different_input(std::string_view name, std::string_view difference) {
  return fmt::format("job {} already has different input: {}; use another name or delete the job", name,
                     difference);
}

void reject_unidentified_input(std::string_view name, std::string_view cause) {
  throw InvalidInputError(fmt::format(
      "job {0} may have parts of another input, and {1}; pass --expect-input-digest with the digest "
      "of the whole input, or run `dfamin create {0}` before the uploads and pass its ID to them and "
      "to submit as --job-id",
      name, cause));
}

void reject_ambiguous_job(std::string_view name, std::string_view refused_input, bool is_digest_ambiguous) {
  throw JobConflictError(
      fmt::format("job {} has refused a different input, so its own may be stale; use another name or delete "
                  "the job{}. The refusal was: {}",
                  name,
                  is_digest_ambiguous ? ", because the digest does not tell the two inputs apart"
                                      : ", or confirm its input with --expect-input-digest",
                  refused_input));
}

std::string_view explain_digest_formula(DigestFormula formula, std::uint32_t symbol_count) {
  if (formula == DigestFormula::kCurrent || !has_weak_seed(symbol_count)) return {};
  return ". The job has digest_formula 1, so it expects the digest that the releases before 0.4.0 compute";
}

void require_expected_input(const nlohmann::json& status, const ExpectedInput& expected) {
  const std::string name = status.value("name", "");
  if (expected.job_id != 0 && status.at("job_id") != expected.job_id) {
    throw JobNotFoundError(fmt::format("job {} has job_id {}, expected {}, which was deleted or replaced",
                                       name, status.at("job_id").get<JobId>(), expected.job_id));
  }
  const nlohmann::json refused_input = status.value("refused_input", nlohmann::json());
  const bool is_digest_ambiguous = status.value("is_digest_ambiguous", false);
  if (!refused_input.is_null() && (!expected.digest || is_digest_ambiguous))
    reject_ambiguous_job(name, refused_input.get<std::string>(), is_digest_ambiguous);
  if (!expected.digest) return;
  if (status.at("submitted_at").is_null()) return;
  if (status.at("input_digest").is_null()) {
    if (status.at("finished_at").is_null()) return;  // Its workers hash the input first.
    if (status.at("digest") == format_digest(*expected.digest)) return;
    throw InvalidInputError(
        fmt::format("job {} has no input_digest to compare with {}, because release 0.1.0 sealed it; give "
                    "the digest of its result instead",
                    name, format_digest(*expected.digest)));
  }
  require_input_digest(
      parse_digest(status.at("input_digest").get<std::string>()), *expected.digest,
      fmt::format(", or job {} is that of another input{}", name,
                  explain_digest_formula(status.value("digest_formula", DigestFormula::kSeeded),
                                         status.at("symbol_count"))));
}

}  // namespace dfamin
