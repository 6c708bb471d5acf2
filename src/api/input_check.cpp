#include "api/input_check.h"

#include <fmt/core.h>

#include "api/job_service.h"
#include "automaton/digest.h"

namespace dfamin {

void reject_different_input(std::string_view name, std::string_view difference) {
  throw JobConflictError(fmt::format(
      "job {} already has different input: {}; use another name or delete the job", name, difference));
}

void reject_ambiguous_job(std::string_view name, std::string_view refused_input) {
  throw JobConflictError(
      fmt::format("job {} has refused a different input, so its own may be stale; use another name or delete "
                  "the job, or confirm its input with --expect-input-digest. The refusal was: {}",
                  name, refused_input));
}

void require_expected_input(const nlohmann::json& status, std::optional<std::uint64_t> expected_digest) {
  const std::string name = status.value("name", "");
  if (!expected_digest) {
    const nlohmann::json refused_input = status.value("refused_input", nlohmann::json());
    if (!refused_input.is_null()) reject_ambiguous_job(name, refused_input.get<std::string>());
    return;
  }
  if (status.at("submitted_at").is_null()) return;
  if (status.at("input_digest").is_null()) {
    if (status.at("digest") == format_digest(*expected_digest)) return;
    throw InvalidInputError(
        fmt::format("job {} has no input_digest to compare with {}, because release 0.1.0 sealed it; give "
                    "the digest of its result instead",
                    name, format_digest(*expected_digest)));
  }
  require_input_digest(parse_digest(status.at("input_digest").get<std::string>()), *expected_digest,
                       fmt::format(", or job {} is that of another input", name));
}

}  // namespace dfamin
