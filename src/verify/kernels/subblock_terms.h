#pragma once

#include "verify/kernels/splits.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// What the traces and the jumps contribute to the signatures. Each either distinguishes the subblocks of a
/// split, or must be equal among them. Equality goes into Totals::term_balance, so one word per subblock
/// remains.
class SubblockTerms {
 public:
  using CommonTerm = std::array<std::uint64_t, 2>;

  SubblockTerms(const Context& context, const Splits& splits) : context_(context), splits_(splits) {}

  const Splits& get_splits() const { return splits_; }

  /// Calls `get_terms(subblock, distinguishing)` for each subblock of `part`. It may set `distinguishing`,
  /// and returns what the subblocks of the split must share, or nothing.
  void add_terms(std::uint32_t check, const SplitPart& part, auto get_terms) {
    if (distinguishing_.empty()) distinguishing_.assign(splits_.get_subblock_count(), 0);
    list_subblocks(part, subblocks_);
    std::uint64_t* distinguishing = &distinguishing_[part.first_subblock];
    // Each check has its own key, so that the differences of two checks do not cancel.
    const std::uint64_t seed = hash_to_64_bits(context_.progress.get_seed(), std::uint64_t{check});
    Uint128 balance = 0;
    for (const Subblock& subblock : subblocks_.list) {
      if (const std::optional<CommonTerm> common = get_terms(subblock, *distinguishing++))
        balance += subblock.get_balance_term(seed, (*common)[0], (*common)[1]);
    }
    context_.progress.totals.term_balance += balance;
  }

  /// Returns the distinguishing term of each subblock of `part`, or nothing if none was ever added.
  std::span<const std::uint64_t> select_terms(const SplitPart& part) const {
    if (distinguishing_.empty()) return {};
    return std::span(distinguishing_).subspan(part.first_subblock, part.get_subblock_count());
  }

 private:
  const Context& context_;
  const Splits& splits_;
  Buffer<std::uint64_t> distinguishing_;
  SubblockList subblocks_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
