#include "api/input_check.h"

#include <fmt/core.h>

#include "api/job_service.h"
#include "automaton/digest.h"

namespace dfamin {

std::string describe_different_input(std::string_view name, std::string_view difference) {
  return fmt::format("job {} already has different input: {}; use another name or delete the job", name,
                     difference);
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

void reject_unconfirmed_upload(std::string_view name, std::uint32_t first_state, std::uint32_t end_state,
                               bool may_have_other_names) {
  throw JobConflictError(
      fmt::format("job {} has an unconfirmed upload of states {} to {}, which was never compared with its "
                  "input, so that input may be stale; repeat that upload or upload the whole input, "
                  "use another name or delete the job{}",
                  name, first_state, end_state - 1,
                  may_have_other_names ? ", because no digest covers its symbol names"
                                       : ", or confirm its input with --expect-input-digest"));
}

std::string_view explain_digest_formula(DigestFormula formula, std::uint32_t symbol_count) {
  if (formula == DigestFormula::kCurrent || !has_weak_seed(symbol_count)) return {};
  return ". The job has digest_formula 1, so it expects the digest that the releases before 0.4.0 compute";
}

void require_expected_input(const nlohmann::json& status, std::optional<std::uint64_t> expected_digest) {
  const std::string name = status.value("name", "");
  const nlohmann::json refused_input = status.value("refused_input", nlohmann::json());
  const bool is_digest_ambiguous = status.value("is_digest_ambiguous", false);
  if (!refused_input.is_null() && (!expected_digest || is_digest_ambiguous))
    reject_ambiguous_job(name, refused_input.get<std::string>(), is_digest_ambiguous);
  if (!expected_digest) return;
  if (status.at("submitted_at").is_null()) return;
  if (status.at("input_digest").is_null()) {
    if (status.at("finished_at").is_null()) return;  // Its workers hash the input first.
    if (status.at("digest") == format_digest(*expected_digest)) return;
    throw InvalidInputError(
        fmt::format("job {} has no input_digest to compare with {}, because release 0.1.0 sealed it; give "
                    "the digest of its result instead",
                    name, format_digest(*expected_digest)));
  }
  require_input_digest(
      parse_digest(status.at("input_digest").get<std::string>()), *expected_digest,
      fmt::format(", or job {} is that of another input{}", name,
                  explain_digest_formula(status.value("digest_formula", DigestFormula::kSeeded),
                                         status.at("symbol_count"))));
}

}  // namespace dfamin
