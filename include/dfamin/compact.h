// Steps through the automaton of .dfz files without expanding it.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "dfamin/table.h"

#pragma GCC visibility push(default)
namespace dfamin {
inline namespace abi1 {

struct CompactSettings {
  /// If the files have no byte classes, each byte of a payload is the symbol of that number. With 256 symbols
  /// that is the default.
  bool are_symbols_bytes = false;
};

/// Maps its files into memory, so replace a file by renaming another onto it, and never write to it. Each
/// page is checked before its first use. All functions throw InputError for a damaged file or an argument out
/// of range, and may be called concurrently.
class CompactAutomaton {
 public:
  /// `paths` are all the files of one automaton, or directories of them.
  explicit CompactAutomaton(const std::vector<std::filesystem::path>& paths);
  CompactAutomaton(const std::vector<std::filesystem::path>& paths, const CompactSettings& settings);
  CompactAutomaton(CompactAutomaton&&) noexcept;
  CompactAutomaton& operator=(CompactAutomaton&&) noexcept;
  ~CompactAutomaton();

  /// Reads and checks all pages now, so that no later call finds damage.
  void check_files(unsigned thread_count = 1) const;

  std::uint64_t get_state_count() const;
  std::uint32_t get_symbol_count() const;
  std::uint64_t get_start_state() const;
  std::uint64_t get_target(std::uint64_t state, std::uint32_t symbol) const;
  std::uint32_t get_label(std::uint64_t state) const;
  /// Returns ascending rules, which last as long as this object. Throws unless the files have a label table.
  std::span<const std::uint32_t> get_rules(std::uint64_t state) const;

 private:
  friend class CompactScanner;
  class Implementation;
  std::unique_ptr<const Implementation> implementation_;
};

/// Scans payloads on one thread, with a cache of 1 MiB for its recent transitions.
class CompactScanner {
 public:
  /// Receives the number of bytes that have been read, and the ascending rules of the state after them.
  using MatchVisitor = std::function<void(std::size_t byte_count, std::span<const std::uint32_t> rule_ids)>;

  /// `automaton` must outlast the scanner. Throws InputError unless its files have a label table, and byte
  /// classes or symbols that are bytes.
  explicit CompactScanner(const CompactAutomaton& automaton);

  /// Returns the state after `payload`, and calls `visit` after each byte that leads to a state with a rule.
  /// Throws InputError for a byte that has no symbol.
  std::uint64_t scan_payload(std::uint64_t state, std::span<const std::byte> payload,
                             const MatchVisitor& visit);

 private:
  struct Transition {
    std::uint64_t key = UINT64_MAX;  ///< The source and the symbol.
    std::uint64_t target : 63 = 0;
    std::uint64_t has_rules : 1 = 0;
  };

  const CompactAutomaton::Implementation* automaton_;
  std::vector<Transition> transitions_;
};

}  // namespace abi1
}  // namespace dfamin
#pragma GCC visibility pop
