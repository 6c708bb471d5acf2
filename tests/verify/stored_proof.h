#pragma once

#include <gmock/gmock.h>

#include <optional>
#include <string>

#include "base/memory_store.h"
#include "rows/packed_rows.h"
#include "tests/verify/naive_proof.h"
#include "verify/verify.h"

namespace dfamin {

/// Returns a valid form of `rows` with arbitrary references, needless patches and repeated symbol sets.
PackedRows draw_packed_rows(const DenseRows& rows, std::mt19937& random);

using testing::HasSubstr;

/// The verdict of a verification that returned the digest of the output.
inline constexpr const char* kAccepted = "accepted";

struct RunOptions {
  Rank rank_count = 1;
  std::size_t batch_bytes = 0;
  ByteSpan saved_progress;
  std::function<void(Bytes)> save_progress;  ///< Called as often as possible.
  /// If set, each rank passes its input pieces in memory, after this has edited them, and no input dataset.
  std::function<void(std::vector<LoadedPiece>&)> edit_loaded_input;
  /// If set, a save is due only at the range ends that this seed selects.
  std::optional<std::uint32_t> save_seed;
  bool is_resumed = false;
  RankMemory memory;
  /// If set, edits the copy of the rules and of the output's shape that each rank but 0 has.
  std::function<void(Quotient&)> edit_header;
};

/// A Proof in a SegmentStore. The input has two pieces per chunk.
struct StoredProof {
  /// With `patch_random`, the rows get arbitrary references and patches in place of those of pack_rows.
  explicit StoredProof(const Proof& proof, bool is_remote = false, std::mt19937* patch_random = nullptr);

  /// Returns kAccepted or the message of the VerificationError. Expects the same verdict on all ranks.
  std::string get_verdict(const RunOptions& options = {});

  /// Those of the input and of the quotient.
  std::vector<Dataset*> list_datasets();

  MemoryStore store;
  StoredAutomaton input;
  std::uint64_t input_checksum;
  Quotient quotient;
  std::uint64_t expected_digest;
  std::vector<StateId> expected_state_map;
};

/// Expects a verdict that contains `expected`, on several rank counts and with both kinds of store.
void expect_verdict(const Proof& proof, const std::string& expected);

/// Likewise after resuming from each save of runs that save at some range ends and not at others.
void expect_verdict_after_sparse_saves(const Proof& proof, const std::string& expected);

}  // namespace dfamin
