#include "verify/jumps.h"

#include "shard/shard_io.h"
#include "verify/failure_propagation.h"
#include "verify/keyed_hash.h"
#include "verify/request_plan.h"
#include "verify/row_sweep.h"

namespace dfamin::verify {
namespace {

struct JumpValue {
  std::uint32_t length = kInfiniteLength;
  std::uint32_t tag = 0;

  /// Orders values lexicographically.
  std::uint64_t get_key() const { return join_words(length, tag); }
};

void check_jump_headers(std::span<const JumpCertificate> jumps) {
  for (const JumpCertificate& jump : jumps) {
    if (jump.round == 0 || std::ranges::count(jumps, jump.round, &JumpCertificate::round) != 1) {
      fail_check("a jump has round {}, expected a positive round without another jump", jump.round);
    }
    if (jump.rule != JumpRule::kDistance && jump.rule != JumpRule::kWitness) {
      fail_check("the jump of round {} has the unknown rule {}", jump.round,
                 static_cast<std::uint32_t>(jump.rule));
    }
  }
}

bool is_well_formed(const JumpRecord& record, JumpRule rule, std::uint32_t symbol_count) {
  if (!record.is_active())
    return record.role <= JumpRecord::kExcluded && record.block == 0 && record.length == 0;
  return rule == JumpRule::kWitness ? record.role < symbol_count : record.role == 0 && record.block == 0;
}

/// Collective. Returns the records of the local output states.
Buffer<JumpRecord> read_jump_records(const Context& context, const JumpCertificate& jump) {
  const Shard& shard = context.shard;
  const std::span<const LocalIndex> representatives = context.numbering.get_representatives();
  Buffer<JumpRecord> records = read_column<JumpRecord>(shard, jump.records);
  for (std::size_t index = 0; index < representatives.size(); ++index) {
    const JumpRecord record = records[representatives[index]];
    if (!is_well_formed(record, jump.rule, shard.shape.symbol_count)) {
      fail_check("jump of round {}: state {} has a malformed record with role {}, block {} and length {}",
                 jump.round, shard.get_state(representatives[index]), record.role, record.block,
                 record.length);
    }
    records[index] = record;
  }
  records.resize(representatives.size());
  return records;
}

/// Checks the equation of one jump. Reads only pieces with an active state, and fetches only their targets.
class EquationCheck {
 public:
  EquationCheck(const Context& context, const JumpCertificate& jump, std::span<const JumpRecord> records)
      : context_(context), jump_(jump), records_(records) {}

  void check_all_rows(std::uint32_t sweep) {
    std::vector<PieceLocation> pieces = context_.output_pieces;
    std::erase_if(pieces, [&](const PieceLocation& piece) {
      return std::ranges::none_of(get_records(piece.first_state, piece.row_count), &JumpRecord::is_active);
    });
    Progress& progress = context_.progress;
    sweep_output_rows(context_, pieces, sweep, [&](const RowBatch& batch) {
      fetch_patch_values(batch);
      visit_active_rows(batch, std::bind_front(&EquationCheck::check_row, this));
      if (progress.is_save_due()) progress.save_position(sweep, batch.end_state);
    });
  }

 private:
  std::span<const JumpRecord> get_records(StateId first_state, std::size_t count) const {
    return records_.subspan(context_.numbering.locate_state(first_state).index, count);
  }

  /// Calls `visit(state, record, patches)` with the indexes in the batch of the patches that the value of
  /// each active state depends on.
  template <typename Visit>
  void visit_active_rows(const RowBatch& batch, Visit visit) {
    while (patch_indexes_.size() < batch.patch_targets.size())
      patch_indexes_.push_back(patch_indexes_.size());
    for (const RowPiece& piece : batch.pieces) {
      if (std::exchange(unpacked_state_, piece.first_state) != piece.first_state) {
        unpack_rows(piece.rows, piece.select_patches(patch_indexes_), patch_rows_);
      }
      const std::span<const JumpRecord> records = get_records(piece.first_state, piece.rows.get_row_count());
      for (StateId row = 0; row < records.size(); ++row) {
        if (!records[row].is_active()) continue;
        const std::span<const std::uint32_t> patches = patch_rows_.get_row(row);
        visit(piece.first_state + row, records[row],
              jump_.rule == JumpRule::kWitness ? patches.subspan(records[row].role, 1) : patches);
      }
    }
  }

  void fetch_patch_values(const RowBatch& batch) {
    Buffer<std::uint8_t> is_needed(batch.patch_targets.size(), 0);
    visit_active_rows(batch, [flags = is_needed.data()](StateId, const JumpRecord&,
                                                        std::span<const std::uint32_t> patches) {
      for (const std::uint32_t patch : patches) flags[patch] = 1;
    });
    Buffer<StateId> targets;
    for (std::size_t patch = 0; patch < is_needed.size(); ++patch) {
      if (is_needed[patch] != 0) targets.push_back(batch.patch_targets[patch]);
    }
    RequestPlan plan = plan_output_requests(context_.shard, context_.numbering, targets);
    const auto answer = [&](std::span<const LocalIndex> indexes, Buffer<JumpValue>& values) {
      for (const LocalIndex index : indexes) {
        const JumpRecord& record = records_[index];
        values.push_back(record.role == JumpRecord::kExcluded ? JumpValue{}
                                                              : JumpValue{record.length, record.tag});
      }
    };
    const auto values = exchange_requests<JumpValue>(context_.shard, plan.requests, answer);
    patch_values_.resize(is_needed.size());
    const std::uint32_t* reply_index = plan.reply_indexes.data();
    for (std::size_t patch = 0; patch < is_needed.size(); ++patch) {
      if (is_needed[patch] != 0) patch_values_[patch] = values[*reply_index++].get_key();
    }
  }

  void check_row(StateId state, const JumpRecord& record, std::span<const std::uint32_t> patches) const {
    std::uint64_t minimum = JumpValue{}.get_key();
    for (const std::uint32_t patch : patches) minimum = std::min(minimum, patch_values_[patch]);
    JumpValue expected;
    if (const std::uint64_t length = (minimum >> 32) + 1; length < jump_.cutoff) {
      expected = {static_cast<std::uint32_t>(length), static_cast<std::uint32_t>(minimum)};
      if (jump_.rule == JumpRule::kWitness) expected.tag = expected.tag * kWitnessMultiplier + record.block;
    }
    if (record.length != expected.length || record.tag != expected.tag) {
      fail_check("jump of round {}: output state {} has length {} and tag {}, expected {} and {}",
                 jump_.round, state, record.length, record.tag, expected.length, expected.tag);
    }
  }

  const Context& context_;
  const JumpCertificate& jump_;
  std::span<const JumpRecord> records_;
  Buffer<std::uint64_t> patch_values_;   ///< JumpValue::get_key of each needed patch target of the batch.
  Buffer<std::uint32_t> patch_indexes_;  ///< 0, 1, 2, ...
  DenseRows patch_rows_;                 ///< The patch index of each transition of one piece.
  StateId unpacked_state_ = kNoState;    ///< The first state of that piece.
};

void add_jump_terms(std::uint64_t seed, std::uint32_t jump_round, std::span<const JumpRecord> records,
                    const SplitParts& splits, std::span<JumpTerms> terms) {
  for (std::size_t index = 0; index < records.size(); ++index) {
    const JumpRecord& record = records[index];
    for (std::size_t part = splits.offsets[index]; part < splits.offsets[index + 1]; ++part) {
      if (splits.parts[part].round < jump_round) continue;
      std::uint64_t value = join_words(record.length, record.tag);
      if (splits.parts[part].round == jump_round && record.is_active())
        terms[part].distinguishing = std::exchange(value, 0);
      terms[part].common =
          hash_to_64_bits(seed, terms[part].common, join_words(record.role, record.block), value);
    }
  }
}

}  // namespace

Buffer<JumpTerms> check_jumps(const Context& context, const SplitParts& splits) {
  const std::vector<JumpCertificate>& jumps = context.task.quotient.jumps;
  check_jump_headers(jumps);
  Buffer<JumpTerms> terms(jumps.empty() ? 0 : splits.parts.size(), JumpTerms{});
  for (std::uint32_t index = 0; index < jumps.size(); ++index) {
    const Buffer<JumpRecord> records = read_jump_records(context, jumps[index]);
    EquationCheck(context, jumps[index], records).check_all_rows(kFirstJumpSweep + index);
    add_jump_terms(context.progress.get_seed(), jumps[index].round, records, splits, terms);
  }
  return terms;
}

}  // namespace dfamin::verify
