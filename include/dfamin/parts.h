// Part files: .dfa and .edges, with .zst for compression.
//
// Invalid arguments and files cause InputError, and other I/O failures std::system_error. Each part has a
// share of the digest of its automaton: the shares of all parts add up to it, modulo 2^64.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "dfamin/table.h"

#pragma GCC visibility push(default)
namespace dfamin {
inline namespace abi1 {

/// A part holds the rows of `row_count` consecutive states.
struct PartHeader {
  TableShape shape;
  std::uint32_t first_state = 0;
  std::uint32_t row_count = 0;

  bool operator==(const PartHeader&) const = default;
};

/// Writes one part in bounded memory. The file appears in commit_file, or not at all. Not thread-safe.
class PartFileWriter {
 public:
  /// The extension of `path` selects the format. `thread_count` threads format and compress the rows.
  PartFileWriter(const std::filesystem::path& path, const PartHeader& header, unsigned thread_count = 1);
  PartFileWriter(PartFileWriter&&) noexcept;
  PartFileWriter& operator=(PartFileWriter&&) noexcept;
  ~PartFileWriter();

  /// Appends the rows of the next `labels.size()` states, with `symbol_count` targets each. After an
  /// exception, the writer refuses further calls.
  void add_rows(std::span<const std::uint32_t> labels, std::span<const std::uint32_t> targets);

  void add_row(std::uint32_t label, std::span<const std::uint32_t> targets) {
    add_rows({&label, 1}, targets);
  }

  /// Requires all rows of the header. Makes the file durable, and returns its share of the digest.
  std::uint64_t commit_file();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

/// Writes `table` as one part, and returns its digest.
std::uint64_t write_table_file(const std::filesystem::path& path, const Table& table,
                               unsigned thread_count = 1);

PartHeader read_part_header(const std::filesystem::path& path);

/// Receives the valid rows of consecutive states. The spans last until it returns.
using RowVisitor = std::function<void(std::uint32_t first_state, std::span<const std::uint32_t> labels,
                                      std::span<const std::uint32_t> targets)>;

/// Passes the rows of one part to `visit`, in state order and on the calling thread, in bounded memory.
/// Returns the part's share of the digest. The part is valid only if this function returns.
std::uint64_t read_part_rows(const std::filesystem::path& path, const RowVisitor& visit,
                             unsigned thread_count = 1);

/// Reads a whole automaton from its parts, in any order. A directory stands for the parts below it.
Table read_table_files(const std::vector<std::filesystem::path>& paths, unsigned thread_count = 1);

// The same with 64-bit states, for automata of any size up to 2^40 states. The functions above throw
// InputError beyond 4,294,967,294. Both kinds read both versions of a part, and write version 1 if the
// automaton fits it.

struct PartHeader64 {
  std::uint64_t state_count = 0;
  std::uint32_t symbol_count = 0;
  std::uint64_t start_state = 0;
  std::uint64_t first_state = 0;
  std::uint64_t row_count = 0;

  bool operator==(const PartHeader64&) const = default;
};

/// See PartFileWriter.
class PartFileWriter64 {
 public:
  PartFileWriter64(const std::filesystem::path& path, const PartHeader64& header, unsigned thread_count = 1);
  PartFileWriter64(PartFileWriter64&&) noexcept;
  PartFileWriter64& operator=(PartFileWriter64&&) noexcept;
  ~PartFileWriter64();

  void add_rows(std::span<const std::uint32_t> labels, std::span<const std::uint64_t> targets);
  void add_row(std::uint32_t label, std::span<const std::uint64_t> targets) {
    add_rows({&label, 1}, targets);
  }
  std::uint64_t commit_file();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

PartHeader64 read_part_header64(const std::filesystem::path& path);

using RowVisitor64 = std::function<void(std::uint64_t first_state, std::span<const std::uint32_t> labels,
                                        std::span<const std::uint64_t> targets)>;

std::uint64_t read_part_rows64(const std::filesystem::path& path, const RowVisitor64& visit,
                               unsigned thread_count = 1);

}  // namespace abi1
}  // namespace dfamin
#pragma GCC visibility pop
