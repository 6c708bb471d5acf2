#include "cli/job_table_options.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <set>

#include "client/job_symbols.h"
#include "client/upload.h"
#include "interchange/job_symbol_table.h"
#include "interchange/symbol_table.h"

namespace dfamin {
namespace {

/// A job of shard files derives its label table from them.
RuleTables read_stored_rules(const Input& input, const TablePaths& paths) {
  RuleTables rules = read_input_tables(input, paths);
  if (input.shards) rules.label_table.reset();
  return rules;
}

/// For a job whose names are only in ./JOB.syms, where the releases before 0.4.0 kept them.
void require_saved_names(const SymbolNames& names, const std::string& job_name, AttDialect dialect) {
  const std::string table_path = get_symbol_table_path(job_name);
  if (!names.empty() && std::filesystem::exists(table_path) &&
      !has_symbol_names(table_path, names, dialect)) {
    throw InvalidInputError(
        describe_different_input(job_name, "it has other symbol names, in " + table_path));
  }
}

/// Returns the options that give the output the job's symbol names.
TextOptions apply_job_symbols(const JobResult& result, const JobSymbols& symbols, TextOptions text) {
  const std::string table_path = get_symbol_table_path(result.name);
  // A job of an earlier release adopts the names of a repeated upload, which no node can compare.
  const bool has_original_names = result.status.at("records_symbol_names");
  if (text.symbol_names.empty()) {
    text.symbol_names = decode_job_symbols(symbols, text.dialect);
    if (!has_original_names) require_saved_names(text.symbol_names, result.name, text.dialect);
    if (symbols.hash.empty() && !has_original_names && std::filesystem::exists(table_path)) {
      fmt::print(stderr, "the output has symbol numbers; for the names in {0}, add --symbol-table {0}\n",
                 table_path);
      text.protected_files.emplace_back(table_path);
    }
  } else if (symbols.hash.empty()
                 ? text.is_protected(table_path) && is_job_symbol_table(table_path)
                 : has_original_names && hash_symbol_names(text.symbol_names) != symbols.hash) {
    if (!has_table_names(symbols, text.symbol_names, text.dialect)) {
      throw InvalidInputError(fmt::format("job {} has {} symbol names; download it without --symbol-table",
                                          result.name, symbols.hash.empty() ? "no" : "other"));
    }
    text.symbol_names = decode_job_symbols(symbols, text.dialect);
  }
  return text;
}

void warn_of_dropped_table(const std::string& output_path, std::string_view table, std::string_view option) {
  spdlog::warn("{}: the output lacks the {} of the job; to keep those, name it .dfz or add {} FILE",
               output_path, table, option);
}

}  // namespace

JobTables read_job_tables(const Input& input, const TextOptions& text, const TablePaths& paths) {
  return {encode_job_symbols(input.symbol_names, text.dialect), read_stored_rules(input, paths),
          input.is_att() && input.symbol_names.empty()};
}

std::string hash_input_tables(const Input& input, const TextOptions& text, const TablePaths& paths) {
  JobTables tables{.rules = read_stored_rules(input, paths)};
  if (!input.symbol_names.empty())
    tables.names.hash = hash_symbol_names(input.symbol_names, text.dialect != AttDialect::kFoma);
  return hash_job_tables(tables);
}

void require_supported_tables(const std::string& name, const PartCheckResult& job, const JobTables& tables,
                              const SymbolNames& names, AttDialect dialect) {
  if (!job.has_unknown_symbols) return;
  if (tables.rules.label_table || tables.rules.byte_classes) reject_tables_of_old_job(name);
  if (job.is_sealed || job.part_count > 0) require_saved_names(names, name, dialect);
}

void require_revocable_tables(ApiClient& client, const std::string& name, const PartCheckResult& job,
                              const ExpectedInput& expected, const Input& input) {
  if (job.protocol_version == ProtocolVersion::kCurrent || expected.job_id == 0 || job.is_sealed ||
      !job.symbol_hash.empty())
    return;
  std::set<StateNumber> shard_indexes;
  for (const ShardFile& file : input.shard_files) shard_indexes.insert(file.header.shard_index);
  const std::size_t shard_count =
      input.shard_files.empty() ? 0 : input.shard_files[0].header.shape.shard_count;
  // The client compares the digest of a whole input before it stores anything.
  if (shard_count == 0 ? covers_all_states(input.parts) : shard_indexes.size() == shard_count) return;
  const nlohmann::json status = client.get_status(name);
  // Any other job is sealed only by a submission that names its tables.
  if (!status.value("requires_job_id", false)) return;
  if (shard_count > 0) {
    for (const PartRange& part : client.list_parts(name)) shard_indexes.insert(part.first_state);
  }
  if (!expected.digest && status.at("refused_input").is_null() && shard_indexes.size() == shard_count) return;
  throw InvalidInputError(
      fmt::format("{}: a cluster before release 0.6.0 keeps the symbol names and tables of a submit that it "
                  "refuses; upload INPUT with them and submit without INPUT, or finish the upgrade",
                  input.files[0]));
}

RuleTables fetch_uploaded_rules(ApiClient& client, const std::string& name, const PartCheckResult& job) {
  if (job.is_sealed || job.symbol_hash.empty() || job.has_unreadable_symbols) return {};
  return decode_job_tables(client.get_symbols(name, job.job_id)).rules;
}

std::string identify_job_tables(ApiClient& client, const std::string& name, const PartCheckResult& job,
                                const ExpectedInput& expected, const TextOptions& text,
                                const TablePaths& paths) {
  const SymbolNames& names = text.symbol_names;
  if (names.empty() && paths.is_empty()) return job.symbol_hash;
  const nlohmann::json status = client.get_status(name);
  const std::uint32_t symbol_count = status.at("symbol_count");
  if (symbol_count == 0)
    throw InvalidInputError(
        fmt::format("job {} has no parts, and submit has no INPUT; check the uploads", name));
  const bool is_created = expected.job_id != 0 && status.value("requires_job_id", false);
  const JobSymbols symbols = client.get_symbols(name, job.job_id);
  const JobTables stored = decode_job_tables(symbols);
  JobTables tables;
  if (expected.table_digest || (is_created && !status.value("is_digest_ambiguous", false))) tables = stored;
  RuleTables given =
      read_rule_tables(paths, symbol_count, !status.value("shard_count", nlohmann::json()).is_null());
  if (given.label_table) tables.rules.label_table = std::move(given.label_table);
  if (given.byte_classes) tables.rules.byte_classes = given.byte_classes;
  // The names of an old job can be compared only with the table that its upload has saved.
  if (job.has_unknown_symbols && std::filesystem::exists(get_symbol_table_path(name))) {
    require_saved_names(names, name, text.dialect);
  } else if (!names.empty()) {
    tables.names = has_table_names(stored.names, names, text.dialect) ? stored.names
                                                                      : JobSymbols{hash_symbol_names(names)};
  }
  std::string hash = hash_job_tables(tables);
  // Only an upload sees the labels, and can check them against a table.
  if (!is_created || job.is_sealed || !symbols.hash.empty() || !names.empty() || !paths.label_table.empty()) {
    require_symbol_hash(name, symbols.hash, !job.has_unknown_symbols, hash);
  } else if (job.protocol_version < ProtocolVersion::kCurrent) {
    throw InvalidInputError(
        fmt::format("{}: a cluster before release 0.6.0 takes byte classes only with an INPUT; pass them to "
                    "an upload, or finish the upgrade",
                    paths.byte_classes));
  } else {
    client.store_symbols(name, job.job_id, encode_job_tables(tables));
  }
  return hash;
}

TextOptions apply_job_tables(ApiClient& client, const JobResult& result, const ExpectedInput& expected,
                             const OutputPaths& paths, TextOptions text) {
  const JobSymbols symbols = client.get_symbols(result.name, result.job_id);
  require_table_digest(symbols.hash, expected);
  const JobTables tables = decode_job_tables(symbols);
  text = apply_job_symbols(result, tables.names, std::move(text));
  if (has_compact_extension(paths.output)) {
    text.has_att_input = tables.has_att_numbers;
    text.attachments = {fetch_rule_tables(client, result), result.digest};
    require_byte_classes(paths.output, text);
    return text;
  }
  const auto& [label_table, byte_classes] = tables.rules;
  text.attachments.tables.byte_classes = byte_classes;  // AT&T text must keep the symbols that they name.
  const bool has_rule_ids = label_table ? !label_table->get_labels().empty()
                                        : result.status.value("label_count", nlohmann::json()) > 0;
  if (has_rule_ids && paths.label_table.empty())
    warn_of_dropped_table(paths.output, "rule IDs", "--label-table");
  if (byte_classes && paths.byte_classes.empty())
    warn_of_dropped_table(paths.output, "byte classes", "--byte-classes");
  return text;
}

}  // namespace dfamin
