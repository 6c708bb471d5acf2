#pragma once

#include "verify/kernels/splits.h"

namespace dfamin::verify {

/// What the traces and the jumps contribute to the signatures. Each either distinguishes the subblocks of a
/// split, or must be equal among them. Equality is checked right away, so one word per subblock remains.
class SubblockTerms {
 public:
  using CommonTerm = std::array<std::uint64_t, 2>;

  SubblockTerms(const Context& context, const Splits& splits) : context_(context), splits_(splits) {}

  /// Calls `get_terms(subblock, distinguishing)` for each subblock of `range`. It may set `distinguishing`,
  /// and returns what the subblocks of the split must share, or nothing.
  void add_terms(const Chunk& range, auto get_terms) {
    if (distinguishing_.empty()) distinguishing_.assign(splits_.get_subblock_count(), 0);
    list_subblocks(range.first_state, splits_.select_lineage(range), splits_.select_splits(range),
                   subblocks_);
    std::uint64_t* distinguishing = &distinguishing_[splits_.get_first_subblock(range)];
    const std::uint64_t seed = context_.progress.get_seed();
    for (const Subblock& subblock : subblocks_.list) {
      if (const std::optional<CommonTerm> common = get_terms(subblock, *distinguishing++))
        balance_ += subblock.get_balance_term(seed, (*common)[0], (*common)[1]);
    }
  }

  /// Collective. Checks the common terms since the last call.
  void check_common_terms(std::string_view term_name) {
    if (sum_over_ranks(context_.shard.communicator, std::array{std::exchange(balance_, 0)})[0] != 0)
      fail_check("minimality is not proved: an output state differs from its parent in {}", term_name);
  }

  /// Returns the distinguishing term of each subblock of `range`, or nothing if none was ever added.
  std::span<const std::uint64_t> select_terms(const Chunk& range) const {
    if (distinguishing_.empty()) return {};
    return std::span(distinguishing_)
        .subspan(splits_.get_first_subblock(range), range.state_count + splits_.select_splits(range).size());
  }

 private:
  const Context& context_;
  const Splits& splits_;
  Buffer<std::uint64_t> distinguishing_;
  Uint128 balance_ = 0;
  SubblockList subblocks_;
};

}  // namespace dfamin::verify
