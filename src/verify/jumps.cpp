#include "verify/jumps.h"

#include "shard/shard_io.h"
#include "verify/failure_propagation.h"
#include "verify/keyed_hash.h"
#include "verify/request_plan.h"
#include "verify/row_edges.h"
#include "verify/row_sweep.h"
#include "verify/state_array.h"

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
      : context_(context), jump_(jump), records_(records), values_(make_output_array<JumpValue>(context)) {
    for (const Chunk& range : context.numbering.get_ranges()) {
      std::ranges::transform(
          records.subspan(range.first_index, range.state_count), values_.select_range(range).begin(),
          [](const JumpRecord& record) {
            return record.role == JumpRecord::kExcluded ? JumpValue{} : JumpValue{record.length, record.tag};
          });
    }
  }

  void check_all_rows(std::uint32_t sweep) {
    std::vector<PieceLocation> pieces = context_.output_pieces;
    std::erase_if(pieces, [&](const PieceLocation& piece) {
      return std::ranges::none_of(get_records(piece.first_state, piece.row_count), &JumpRecord::is_active);
    });
    Progress& progress = context_.progress;
    const auto check_batch = [&](const RowBatch& batch) {
      fetch_patch_values(batch);
      visit_active_rows(batch, std::bind_front(&EquationCheck::check_row, this));
    };
    const auto finish_range = [&](StateId end_state) {
      if (progress.is_save_due()) progress.save_position(sweep, end_state);
    };
    sweep_output_rows(context_, pieces, sweep, {check_batch, finish_range});
  }

 private:
  std::span<const JumpRecord> get_records(StateId first_state, std::size_t count) const {
    return records_.subspan(context_.numbering.locate_state(first_state).index, count);
  }

  /// Calls `visit(piece, row, record)` for each active state, while `edges_` has the edges of its piece.
  template <typename Visit>
  void visit_active_rows(const RowBatch& batch, Visit visit) {
    for (const RowPiece& piece : batch.pieces) {
      if (std::exchange(listed_state_, piece.first_state) != piece.first_state) edges_.list_edges(piece.rows);
      const std::span<const JumpRecord> records = get_records(piece.first_state, piece.rows.get_row_count());
      for (StateId row = 0; row < records.size(); ++row) {
        if (records[row].is_active()) visit(piece, row, records[row]);
      }
    }
  }

  bool depends_on_edge(const JumpRecord& record, const RowEdge& edge) const {
    return jump_.rule == JumpRule::kDistance || edge.has_symbol(record.role);
  }

  Buffer<JumpValue> fetch_values(std::span<const StateId> states) const {
    const auto answer = [&](auto indexes, Buffer<JumpValue>& values) {
      gather_values<JumpValue>(values_.get_values(), get_integers(std::span(indexes)), std::identity{},
                               values);
    };
    Buffer<JumpValue> values;
    if (context_.is_shared) {
      answer(states, values);
    } else {
      const RequestPlan plan = plan_output_requests(context_.shard, context_.numbering, states);
      plan.fetch_values(context_.shard, plan.make_requests(), answer, values);
    }
    return values;
  }

  void fetch_patch_values(const RowBatch& batch) {
    value_indexes_.assign(batch.patch_targets.size(), 0);
    visit_active_rows(batch, [&](const RowPiece& piece, StateId row, const JumpRecord& record) {
      for (const RowEdge& edge : edges_.get_edges(row)) {
        if (depends_on_edge(record, edge)) value_indexes_[piece.first_patch + edge.patch] = 1;
      }
    });
    Buffer<StateId> targets(value_indexes_.size());
    std::uint32_t count = 0;
    for (std::size_t patch = 0; patch < targets.size(); ++patch) {
      targets[count] = batch.patch_targets[patch];
      count += std::exchange(value_indexes_[patch], count);
    }
    fetched_values_ = fetch_values(std::span(targets).first(count));
  }

  void check_row(const RowPiece& piece, StateId row, const JumpRecord& record) const {
    std::uint64_t minimum = JumpValue{}.get_key();
    for (const RowEdge& edge : edges_.get_edges(row)) {
      if (depends_on_edge(record, edge))
        minimum =
            std::min(minimum, fetched_values_[value_indexes_[piece.first_patch + edge.patch]].get_key());
    }
    JumpValue expected;
    if (const std::uint64_t length = (minimum >> 32) + 1; length < jump_.cutoff) {
      expected = {static_cast<std::uint32_t>(length), static_cast<std::uint32_t>(minimum)};
      if (jump_.rule == JumpRule::kWitness) expected.tag = expected.tag * kWitnessMultiplier + record.block;
    }
    if (record.length != expected.length || record.tag != expected.tag) {
      fail_check("jump of round {}: output state {} has length {} and tag {}, expected {} and {}",
                 jump_.round, piece.first_state + row, record.length, record.tag, expected.length,
                 expected.tag);
    }
  }

  const Context& context_;
  const JumpCertificate& jump_;
  std::span<const JumpRecord> records_;
  StateArray<JumpValue> values_;
  Buffer<JumpValue> fetched_values_;  ///< Of the patch targets of the batch that an active state depends on.
  Buffer<std::uint32_t> value_indexes_;  ///< For each such patch, its index in `fetched_values_`.
  RowEdges edges_;
  StateId listed_state_ = kNoState;  ///< The first state of the piece of `edges_`.
};

void add_jump_terms(const Context& context, std::uint32_t jump_round, std::span<const JumpRecord> records,
                    const Splits& splits, std::span<JumpTerms> terms) {
  const std::uint64_t seed = context.progress.get_seed();
  PieceParts parts;
  for (const Chunk& range : context.numbering.get_ranges()) {
    splits.list_parts(range, parts);
    for (std::size_t index = 0; index < parts.list.size(); ++index) {
      const SplitPart& part = parts.list[index];
      if (part.round < jump_round) continue;
      const JumpRecord& record = records[range.first_index + part.row];
      JumpTerms& term = terms[parts.first_index + index];
      std::uint64_t value = join_words(record.length, record.tag);
      if (part.round == jump_round && record.is_active()) term.distinguishing = std::exchange(value, 0);
      term.common = hash_to_64_bits(seed, term.common, join_words(record.role, record.block), value);
    }
  }
}

}  // namespace

Buffer<JumpTerms> check_jumps(const Context& context, const Splits& splits) {
  const std::vector<JumpCertificate>& jumps = context.task.quotient.jumps;
  check_jump_headers(jumps);
  Buffer<JumpTerms> terms(jumps.empty() ? 0 : splits.get_part_count(), JumpTerms{});
  for (std::uint32_t index = 0; index < jumps.size(); ++index) {
    const Buffer<JumpRecord> records = read_jump_records(context, jumps[index]);
    EquationCheck(context, jumps[index], records).check_all_rows(kFirstJumpSweep + index);
    add_jump_terms(context, jumps[index].round, records, splits, terms);
  }
  return terms;
}

}  // namespace dfamin::verify
