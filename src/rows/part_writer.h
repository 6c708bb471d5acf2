// Output files. Each appears atomically on commit_file, and not at all if its writer is destroyed before.
#pragma once

#include "automaton/digest_formula.h"
#include "automaton/part_sink.h"
#include "compact/attachments.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Returns a PartSink that writes the states `range` of an automaton, and expands and compresses rows on
/// `thread_count` threads. The extension of `path` selects the format; an unknown one means a table. The
/// version is 1 if `shape` fits it. `file`, if set, is an empty file for `path` that the caller has already
/// created. Only a compact file has `attachments`.
std::unique_ptr<PartSink> create_part_writer(const std::string& path, const Shape& shape, StateRange range,
                                             unsigned thread_count,
                                             std::unique_ptr<AtomicFile> file = nullptr,
                                             DigestFormula formula = DigestFormula::kCurrent,
                                             const compact::Attachments& attachments = {});

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
