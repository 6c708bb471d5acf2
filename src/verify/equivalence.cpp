#include "verify/equivalence.h"

#include "automaton/digest.h"
#include "shard/shard_io.h"
#include "verify/mapped_rows.h"
#include "verify/reachability.h"
#include "verify/shared_rows.h"

namespace dfamin::verify {
namespace {

class EquivalenceCheck {
 public:
  EquivalenceCheck(const Context& context, std::span<const StateId> state_map)
      : context_(context),
        shard_(context.shard),
        ranges_(context.numbering.get_ranges()),
        state_map_(state_map),
        resume_state_(context.progress.get_resume_state(kEquivalenceSweep)),
        reachability_(context, state_map),
        shared_rows_(context, state_map),
        output_pieces_(select_output_pieces()),
        output_reader_(context.output_store, output_pieces_) {}

  void check_all_rows(PieceReader& input_reader) {
    const RowSweep sweep{input_reader, shard_.shape, resume_state_,
                         [&](const RowPiece& piece) { return estimate_member_bytes(piece); }};
    sweep_rows(context_, sweep,
               {std::bind_front(&EquivalenceCheck::check_batch, this),
                std::bind_front(&EquivalenceCheck::finish_range, this)});
  }

 private:
  LocalIndex get_first_index(const RowPiece& piece) const {
    return shard_.placement.locate_state(piece.first_state).index;
  }

  /// The output rows of a chunk that an earlier run has checked are needed only for later members.
  bool needs_output_rows(std::size_t chunk_index) const {
    const Chunk& chunk = shard_.chunks[chunk_index];
    return chunk.first_state + chunk.state_count > resume_state_
               ? ranges_[chunk_index].state_count > 0
               : shared_rows_.has_shared_row(ranges_[chunk_index]);
  }

  std::vector<PieceLocation> select_output_pieces() const {
    std::vector<PieceLocation> selected;
    auto piece = context_.output_pieces.begin();
    for (std::size_t chunk_index = 0; chunk_index < ranges_.size(); ++chunk_index) {
      if (needs_output_rows(chunk_index)) selected.push_back(*piece);
      if (ranges_[chunk_index].state_count > 0) ++piece;
    }
    return selected;
  }

  std::size_t estimate_member_bytes(const RowPiece& piece) const {
    const LocalIndex first_index = get_first_index(piece);
    const StateId first_own_state = ranges_[first_index >> shard_.chunk_bits].first_state;
    const std::size_t member_count =
        std::ranges::count_if(state_map_.subspan(first_index, piece.rows.get_row_count()),
                              [&](StateId output_state) { return output_state < first_own_state; });
    return member_count * shard_.shape.symbol_count * sizeof(StateId);
  }

  /// Reads the output rows of the local chunks that start below `end_state`. The last stay in `output_`.
  void read_output_rows(StateId end_state) {
    for (; next_chunk_ < ranges_.size() && shard_.chunks[next_chunk_].first_state < end_state;
         ++next_chunk_) {
      output_.first_state = ranges_[next_chunk_].first_state;
      output_.packed.labels.clear();
      if (!needs_output_rows(next_chunk_)) continue;
      output_reader_.read_rows(context_.numbering.get_shape(), output_.packed);
      unpack_table(output_.packed, output_.table);
      shared_rows_.add_output_rows(ranges_[next_chunk_], output_);
      if (shard_.chunks[next_chunk_].first_state < resume_state_) continue;
      const std::uint64_t digest =
          digest_table(output_.first_state, shard_.shape.symbol_count, output_.table);
      context_.progress.totals.output_digest += digest;
      context_.progress.piece_digests[output_.first_state] = digest;
    }
  }

  void check_piece(const RowPiece& piece, std::span<const StateId> mapped_targets) {
    context_.progress.totals.input_checksum += checksum_packed_rows(piece.first_state, piece.rows);

    read_output_rows(piece.first_state + 1);
    mapped_rows_.expand_rows(
        {piece.rows, state_map_.subspan(get_first_index(piece), piece.rows.get_row_count()), mapped_targets},
        output_);
    const DenseRows& rows = mapped_rows_.get_rows();
    const std::span<const StateId> output_states = mapped_rows_.get_output_states();
    shared_rows_.add_members(rows, output_states, output_.first_state);
    for (std::size_t row = 0; row < output_states.size(); ++row) {
      const StateId output_state = output_states[row];
      if (output_state < output_.first_state || output_state == kNoState) continue;
      check_equal_rows(output_state, view_row(rows, row),
                       {output_.get_label(output_state), output_.get_targets(output_state)});
    }
  }

  void check_batch(const RowBatch& batch) {
    output_reader_.start_read_ahead();
    const std::span<const StateId> mapped_targets = reachability_.visit_targets(batch);
    for (const RowPiece& piece : batch.pieces) check_piece(piece, piece.select_patches(mapped_targets));
  }

  void finish_range(StateId end_state) {
    read_output_rows(end_state);
    shared_rows_.exchange_members();

    const bool is_last = end_state == kNoState;
    if (is_last) {
      reachability_.check_all_proved();
      context_.progress.unproved_states.clear();
    }
    // The last save stores no column, and spares a resumed run the whole setup of this sweep.
    if (!context_.progress.is_save_due(is_last ? 0.1 : 1)) return;
    if (!is_last) reachability_.save_unproved_states();
    context_.progress.save_position(kEquivalenceSweep, end_state);
  }

  const Context& context_;
  const Shard& shard_;
  const std::vector<Chunk>& ranges_;
  std::span<const StateId> state_map_;
  StateId resume_state_;
  ReachabilityCheck reachability_;
  SharedRows shared_rows_;
  std::vector<PieceLocation> output_pieces_;
  PieceReader output_reader_;
  std::size_t next_chunk_ = 0;  ///< The first local chunk whose output rows have not been read.
  OutputPiece output_;
  MappedRows mapped_rows_;
};

}  // namespace

void check_equivalence(const Context& context, std::span<const StateId> state_map) {
  const StateId resume_state = context.progress.get_resume_state(kEquivalenceSweep);
  if (resume_state == kNoState) return;
  const std::vector<PieceLocation> input_pieces = locate_owned_pieces(context.shard, context.task.input.rows);
  PieceReader input_reader(context.shard.store, input_pieces, resume_state);
  input_reader.start_read_ahead();
  EquivalenceCheck(context, state_map).check_all_rows(input_reader);
}

}  // namespace dfamin::verify
