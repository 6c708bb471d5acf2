#include "verify/row_sweep.h"

#include "automaton/row_codec.h"
#include "base/record_codec.h"
#include "shard/shard_io.h"
#include "verify/failure_propagation.h"

namespace dfamin::verify {
namespace {

constexpr std::size_t kReadAheadBytes = 32 << 20;
constexpr std::size_t kMinBatchBytes = 8 << 20;
constexpr std::size_t kMaxBatchBytes = 320 << 20;
/// An estimate for a patch, its request and its reply.
constexpr std::size_t kBytesPerPatch = 48;

/// Large batches save exchanges and repeated requests.
std::size_t choose_batch_bytes(const Context& context) {
  const Shard& shard = context.shard;
  const std::size_t transition_count = std::size_t{shard.local_state_count} * shard.shape.symbol_count;
  const std::size_t batch_bytes = std::clamp(2 * transition_count, kMinBatchBytes, kMaxBatchBytes);
  return context.task.batch_bytes == 0 ? batch_bytes : std::min(batch_bytes, context.task.batch_bytes);
}

/// Returns how many of `pieces` start in their first `byte_count` bytes.
std::size_t count_leading_pieces(std::span<const PieceLocation> pieces, std::size_t byte_count) {
  std::size_t count = 0;
  for (std::size_t bytes = 0; count < pieces.size() && bytes < byte_count; ++count)
    bytes += pieces[count].range.size;
  return count;
}

/// The decoded pieces that no batch has consumed. Reuses the memory of consumed pieces.
class PieceQueue {
 public:
  explicit PieceQueue(const RowSweep& sweep) : sweep_(sweep), reader_(sweep.reader) {}

  /// Replaces the last batch with new pieces. Returns the first state that is not decoded, or kNoState.
  StateId decode_pieces(std::size_t batch_bytes) {
    std::rotate(pieces_.data(), pieces_.data() + consumed_count_, pieces_.data() + decoded_count_);
    decoded_count_ -= std::exchange(consumed_count_, 0);
    std::size_t bytes = 0;
    for (std::size_t index = 0; index < decoded_count_; ++index) bytes += estimate_bytes(pieces_[index]);
    while (bytes < batch_bytes && reader_.get_next_state() != kNoState) {
      if (decoded_count_ == pieces_.size()) pieces_.emplace_back();
      RowPiece& piece = pieces_[decoded_count_++];
      piece.first_state = reader_.get_next_state();
      reader_.read_rows(sweep_.shape, piece.rows);
      bytes += estimate_bytes(piece);
    }
    return reader_.get_next_state();
  }

  RowBatch take_batch(StateId end_state) {
    patch_targets_.clear();
    while (consumed_count_ < decoded_count_ && pieces_[consumed_count_].first_state < end_state) {
      RowPiece& piece = pieces_[consumed_count_++];
      piece.first_patch = patch_targets_.size();
      patch_targets_.append(piece.rows.patch_targets);
    }
    return {std::span(pieces_).first(consumed_count_), patch_targets_};
  }

 private:
  std::size_t estimate_bytes(const RowPiece& piece) const {
    return (piece.rows.patch_targets.size() + piece.rows.get_row_count()) * kBytesPerPatch +
           (sweep_.get_extra_bytes ? sweep_.get_extra_bytes(piece) : 0);
  }

  const RowSweep& sweep_;
  PieceReader& reader_;
  std::vector<RowPiece> pieces_;
  std::size_t consumed_count_ = 0;
  std::size_t decoded_count_ = 0;
  Buffer<StateId> patch_targets_;
};

}  // namespace

StateId PieceReader::find_state_after(std::size_t byte_count) const {
  const std::size_t count = count_leading_pieces(pieces_, byte_count);
  return count == pieces_.size() ? kNoState : pieces_[count].first_state;
}

void PieceReader::start_read_ahead() {
  const std::span<const PieceLocation> unread = pieces_.subspan(buffered_.size());
  if (pending_.valid() || unread.empty()) return;
  pending_ = std::async(store_.is_remote() ? std::launch::async : std::launch::deferred, read_pieces,
                        std::ref(store_), unread.first(count_leading_pieces(unread, kReadAheadBytes)));
}

SharedBytes PieceReader::read_piece() {
  if (buffered_.empty()) {
    start_read_ahead();
    std::ranges::move(pending_.get(), std::back_inserter(buffered_));
    start_read_ahead();
  }
  SharedBytes encoded = std::move(buffered_.front());
  buffered_.pop_front();
  pieces_ = pieces_.subspan(1);
  return encoded;
}

void PieceReader::read_rows(const Shape& shape, PackedRows& rows) {
  const PieceLocation& piece = pieces_.front();
  decode_rows(read_piece().bytes, shape.symbol_count, rows);
  if (rows.get_row_count() != piece.row_count) {
    fail_check("piece at state {} has {} rows, expected {}", piece.first_state, rows.get_row_count(),
               piece.row_count);
  }
  StateId max_target = 0;
  for (const StateId target : rows.patch_targets) max_target = std::max(max_target, target);
  if (max_target >= shape.state_count) {
    fail_check("piece at state {} has target {}, expected less than state_count {}", piece.first_state,
               max_target, shape.state_count);
  }
}

Bytes PieceReader::read_record_bytes(std::size_t record_size) {
  const PieceLocation& piece = pieces_.front();
  Bytes records = decode_records(read_piece().bytes);
  if (records.size() != piece.row_count * record_size) {
    fail_check("piece at state {} has {} bytes, expected {}", piece.first_state, records.size(),
               piece.row_count * record_size);
  }
  return records;
}

void sweep_rows(const Context& context, const RowSweep& sweep, const SweepVisitor& visitor) {
  const std::size_t batch_bytes = choose_batch_bytes(context);
  PieceReader& reader = sweep.reader;
  PieceQueue queue(sweep);
  RowPiece piece;
  for (StateId end_state = sweep.resume_state; end_state != kNoState; visitor.finish_range(end_state)) {
    end_state = context.is_shared ? reader.find_state_after(batch_bytes) : queue.decode_pieces(batch_bytes);
    end_state = std::ranges::min(exchange_summaries(context.shard.communicator, {end_state}))[0];
    if (!context.is_shared) visitor.check_batch(queue.take_batch(end_state));
    while (context.is_shared && reader.get_next_state() < end_state) {
      piece.first_state = reader.get_next_state();
      reader.read_rows(sweep.shape, piece.rows);
      visitor.check_batch({{&piece, 1}, piece.rows.patch_targets});
    }
  }
}

void sweep_output_rows(const Context& context, std::span<const PieceLocation> pieces, std::uint32_t sweep,
                       const SweepVisitor& visitor) {
  const StateId resume_state = context.progress.get_resume_state(sweep);
  PieceReader reader(context.output_store, pieces, resume_state);
  sweep_rows(context, {reader, context.numbering.get_shape(), resume_state}, visitor);
}

}  // namespace dfamin::verify
