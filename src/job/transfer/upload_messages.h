// What the nodes that serve uploads ask of the coordinator, which alone writes the parts, receipts and symbol
// names of jobs to etcd. Every request is idempotent.
#pragma once

#include <variant>

#include "job/records/part_table.h"
#include "job/records/symbol_store.h"

namespace dfamin {

/// Sets `parts`, `symbol_hash`, `result_digest` and `has_symbols` of the reply. A sealed job shows no parts.
struct FindParts {
  std::vector<PartRange> ranges;  ///< As for read_neighboring_parts.
  std::string symbol_hash;
};

/// Counts as activity of an uploading job, and clears its `upload_error`. Sets the receipts of the reply.
struct BeginPart {
  PartRange part;
};

/// Is saved with a delay, unless `part` is finished first.
struct AddReceipt {
  PartRange part;
  SegmentReceipt receipt;
};

/// Stores the segment of the symbol names with `hash`, which AddParts may then give to the job.
struct AddSymbols {
  std::string hash;
  SegmentRef segment;
  bool is_replacement = false;  ///< Of an unreadable segment. Otherwise the first one stays.
};

/// Adds all or nothing. Also without parts, kDone proves that the job's record was current.
struct AddParts {
  std::vector<PartRecord> parts;  ///< At most kMaxCheckedPartCount disjoint ones of one shape.
  std::string symbol_hash;        ///< Unless it is empty, the job gets these names, or must have them.
  SymbolOrigin symbol_origin;
};

/// Gives a stored part other segments with the same rows.
struct ReplacePart {
  PartRecord part;
};

/// Precedes a change of the job's record, which discards the unsaved receipts.
struct SaveReceipts {};

using UploadAction =
    std::variant<FindParts, BeginPart, AddReceipt, AddSymbols, AddParts, ReplacePart, SaveReceipts>;

struct UploadRequest {
  std::string job_name;
  Revision job_revision = 0;  ///< Job::revision, which also identifies the job.
  UploadAction action;
};

enum class UploadOutcome : std::uint8_t {
  kDone,
  kJobChanged,  ///< The record does not have `job_revision`.
  kConflict,    ///< The parts or names that FindParts now returns forbid this action.
};

/// What only reads may lack the latest parts, if the coordinator has been deposed. AddParts then fails.
struct UploadReply {
  UploadOutcome outcome = UploadOutcome::kDone;
  NeighboringParts parts;
  std::string symbol_hash;   ///< Of the job.
  bool has_symbols = false;  ///< The names with FindParts::symbol_hash are known to be stored.
  std::vector<SegmentReceipt> unsaved_receipts;
  bool has_saved_receipts = false;
  std::string result_digest;  ///< Of those parts of the job that have one.
};

}  // namespace dfamin
