#include "api/input_check.h"

#include <fmt/core.h>

#include "api/job_service.h"
#include "automaton/digest.h"

namespace dfamin {
namespace {

constexpr std::size_t kDigestLength = 16;

}  // namespace

std::uint64_t get_table_digest(std::string_view symbol_hash) {
  return symbol_hash.empty() ? 0 : parse_digest(symbol_hash.substr(0, kDigestLength));
}

void parse_expected_digest(std::string_view text, ExpectedInput& expected) try {
  const bool is_full = text.size() == 2 * kDigestLength;
  expected.digest = parse_digest(is_full ? text.substr(0, kDigestLength) : text);
  if (is_full) expected.table_digest = parse_digest(text.substr(kDigestLength));
} catch (const InvalidInputError&) {
  throw InvalidInputError(
      fmt::format("digest is \"{:.40}\", expected 16 hexadecimal digits, or the 32 of a full_digest", text));
}

void require_table_digest(std::string_view symbol_hash, const ExpectedInput& expected) {
  if (!expected.table_digest || expected.table_digest == get_table_digest(symbol_hash)) return;
  throw InvalidInputError(fmt::format(
      "table_digest is {}, expected {}: the symbol names, the label table or the byte classes are {}",
      format_digest(get_table_digest(symbol_hash)), format_digest(*expected.table_digest),
      symbol_hash.empty() ? "missing" : "those of another input"));
}

void require_symbol_hash(std::string_view name, std::string_view job_hash, bool records_symbol_names,
                         std::string_view expected_hash) {
  if (expected_hash == job_hash || (expected_hash.empty() && !records_symbol_names)) return;
  if (expected_hash.empty()) {
    throw InvalidInputError(fmt::format(
        "job {0} has symbol names or tables, which its digest does not cover; if they are those of this "
        "input, pass them with --symbol-table (an upload of AT&T text saves it as {0}.syms), --label-table "
        "and --byte-classes, or pass the full_digest of `dfamin info`, or the --job-id of `dfamin create`",
        name));
  }
  if (job_hash.empty() && !records_symbol_names) reject_tables_of_old_job(name);
  throw InvalidInputError(describe_different_input(
      name, job_hash.empty() ? "it has no symbol names or tables" : "it has other symbol names or tables"));
}

void reject_tables_of_old_job(std::string_view name) {
  throw InvalidInputError(
      fmt::format("a release before 0.4.0 created job {}, so it takes no label table or byte classes, and "
                  "symbol names only with its rows; omit them, use another name or delete the job",
                  name));
}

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
  throw JobConflictError(fmt::format(
      "job {} has refused a different input, so its own may be stale; use another name or delete "
      "the job{}. The refusal was: {}",
      name,
      is_digest_ambiguous ? ", because the digest does not tell the two inputs apart. If you mean the "
                            "job's own input, name its --job-id, its digest and, for submit, its tables"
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
  const bool is_told_apart = !is_digest_ambiguous || expected.job_id != 0 ||
                             (expected.table_digest && !status.value("has_digest_collision", true));
  if (!refused_input.is_null() && !(expected.digest && is_told_apart))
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
