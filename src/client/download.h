#pragma once

#include <string>

#include "api/input_check.h"
#include "automaton/part.h"
#include "client/request_pipeline.h"
#include "interchange/rule_tables.h"
#include "interchange/text_format.h"

namespace dfamin {

/// Identifies the result of a complete job.
struct JobResult {
  std::string name;
  JobId job_id = 0;
  Shape shape;
  StateNumber input_state_count = 0;
  std::uint64_t digest = 0;
  DigestFormula digest_formula = DigestFormula::kCurrent;
  nlohmann::json status;
};

/// Throws JobRefusedError unless the job is complete. Applies require_expected_input.
JobResult find_job_result(ApiClient& client, const std::string& name, const ExpectedInput& expected);

/// Returns the tables that were uploaded with the job, and the label table of its shard files.
RuleTables fetch_rule_tables(ApiClient& client, const JobResult& result);

struct DownloadOptions {
  std::string output_path;     ///< Its extension selects the format.
  std::string state_map_path;  ///< Empty for no state map.
  /// "I/N" selects a range of the output states, and for the state map a range of the input states.
  std::string part_selector = "0/1";
  unsigned thread_count = 1;
  TextOptions text;
  std::string report_path;        ///< Receives describe_download. Empty for no report.
  std::string label_table_path;   ///< Unless it is empty, the job must have that table.
  std::string byte_classes_path;  ///< Likewise.
};

/// Replaces the files as one FileGroup. The rows and the state map are checked against digests
/// that the verifier computed.
void download_result(ApiClient& client, const JobResult& result, const DownloadOptions& options,
                     const TransferObserver& observe);

/// Returns what is worth keeping about a finished download, after its job is deleted.
nlohmann::ordered_json describe_download(const JobResult& result, const DownloadOptions& options);

}  // namespace dfamin
