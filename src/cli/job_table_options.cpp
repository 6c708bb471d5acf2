#include "cli/job_table_options.h"

#include "client/job_symbols.h"

namespace dfamin {

std::string submit_job_tables(ApiClient& client, const std::string& name, const SubmitOptions& submission,
                              const TextOptions& text, const TablePaths& paths) {
  const nlohmann::json status = client.get_status(name);
  const JobSymbols symbols = client.get_symbols(name, submission.observed_job_id);
  const JobTables stored = decode_job_tables(symbols);
  const bool is_identified = submission.job_id != 0 && status.value("requires_job_id", false);
  // A job without input has no symbol count, and the node refuses its submission.
  const std::uint32_t symbol_count = status.at("symbol_count");
  RuleTables given = read_rule_tables(paths, symbol_count == 0 ? kMaxSymbolCount : symbol_count,
                                      !status.value("shard_count", nlohmann::json()).is_null());
  JobTables expected = is_identified ? stored : JobTables();
  if (given.label_table) expected.rules.label_table = std::move(given.label_table);
  if (given.byte_classes) expected.rules.byte_classes = given.byte_classes;
  const SymbolNames& names = text.symbol_names;
  if (!names.empty())
    expected.names = has_table_names(stored.names, names, text.dialect)
                         ? stored.names
                         : JobSymbols{hash_symbol_names(names)};
  const JobSymbols encoded = encode_job_tables(expected);
  // Only an upload sees the labels, and can check them against a table.
  if (is_identified && symbols.hash.empty() && names.empty() && paths.label_table.empty() &&
      symbol_count != 0 && status.at("state") == "uploading") {
    client.store_symbols(name, submission.job_id, encoded);
    client.finish_parts(name, {.job_id = submission.job_id, .symbol_hash = encoded.hash}, {});
  }
  return encoded.hash;
}

}  // namespace dfamin
