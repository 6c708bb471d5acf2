#pragma once

#include <future>

#include "automaton/state_map_writer.h"
#include "base/space_reserver.h"
#include "checkpoint/checkpoint.h"
#include "interchange/automaton_writer.h"
#include "interchange/output_path.h"

namespace dfamin {

/// Writes the output files of `dfamin minimize`. The kernel serializes the writes to one file, so with a
/// `thread_count` above 1 they overlap the computation. No file appears before commit_files.
class ResultWriter {
 public:
  /// `state_ids` are passed to the StateMapWriter.
  ResultWriter(SegmentStore& store, OutputPaths paths, unsigned thread_count, TextOptions text_options,
               std::span<const std::uint64_t> state_ids = {});

  /// Announces that the result has at least `state_count` states.
  void reserve_states(std::uint64_t state_count, std::uint32_t symbol_count);

  /// Starts to write the quotient of `checkpoint`, and discards that of an earlier call.
  void start_writing(const Checkpoint& checkpoint);

  /// Finishes the files and gives them their names. Throws CorruptDataError unless the written rows and state
  /// map have the digests of `verified`.
  void commit_files(const Checkpoint& verified, DerivedFiles derived_files = {});

 private:
  struct PendingFiles {
    std::unique_ptr<AutomatonWriter> automaton;
    std::unique_ptr<StateMapWriter> state_map;
  };

  PendingFiles write_files(const Checkpoint& checkpoint, std::unique_ptr<AtomicFile> reserved_file) const;

  SegmentStore& store_;
  OutputPaths paths_;
  unsigned thread_count_;
  TextOptions text_options_;
  std::span<const std::uint64_t> state_ids_;
  std::unique_ptr<AtomicFile> reserved_file_;
  std::optional<SpaceReserver> reserver_;
  std::future<PendingFiles> pending_files_;  ///< Last, because its destructor waits for write_files.
};

}  // namespace dfamin
