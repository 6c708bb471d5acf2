#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "compact/record.h"

namespace dfamin::compact {

/// Finds an earlier record whose row is similar to a given one, wherever it is in the file. A row is indexed
/// by its *features*: the pairs of a symbol and a target in which it differs from its own reference.
class ReferenceIndex {
 public:
  using EntryIndex = std::uint32_t;
  static constexpr EntryIndex kNoEntry = UINT32_MAX;

  /// The result of a search, and the memory that the next one reuses.
  struct Search {
    EntryIndex entry = kNoEntry;
    std::vector<StateNumber> reference_row;  ///< Empty for kNoEntry.
    std::size_t difference_count = 0;

    std::vector<StateNumber> candidate_row;
    std::vector<std::uint64_t> features;
    std::vector<EntryIndex> candidates;  ///< Those that have been tried.
  };

  explicit ReferenceIndex(const RecordCoding& coding) : coding_(coding) {}

  /// May run concurrently with itself.
  void find_reference(Row row, Search& search) const;

  /// `record` has been written for `row` and the result of `search`.
  void add_record(ByteSpan record, std::uint64_t file_offset, Row row, Search& search);

  std::uint64_t get_file_offset(EntryIndex entry) const { return entries_[entry].file_offset; }
  std::size_t get_memory_bytes() const;
  void clear();

 private:
  struct Entry {
    std::uint64_t file_offset;
    std::uint64_t record_offset : 56;  ///< In `records_`.
    std::uint64_t chain_length : 8;
    EntryIndex reference;
  };

  void expand_candidate(EntryIndex entry, Search& search) const;
  /// Returns whether an entry that has one of the features of `row` is a better reference.
  bool improve_reference(Row row, Search& search) const;

  const RecordCoding& coding_;
  std::vector<Entry> entries_;
  Bytes records_;  ///< Ends with padding for the reads of a Record.
  /// The first entry that has each feature, by the feature's low bits.
  boost::unordered_flat_map<std::uint32_t, EntryIndex> first_entries_;
};

}  // namespace dfamin::compact
