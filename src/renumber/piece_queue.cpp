// In a block, a piece is its row count and its sized bytes.
#include "renumber/piece_queue.h"

#include "net/wire_fields.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {
namespace {

constexpr std::size_t kFullBlockBytes = 16 << 10;
constexpr std::size_t kTransitionsPerSmallPiece = 1 << 15;

/// The result refers to the bytes of `reader`.
Piece read_piece(ByteReader& reader) {
  const auto row_count = static_cast<StateId>(read_varint(reader));
  return {0, row_count, {.bytes = read_sized_bytes(reader)}};
}

}  // namespace

void PieceQueue::append_piece(std::size_t row_count, ByteSpan encoded) {
  row_count_ += row_count;
  append_varint(last_block_, row_count);
  append_sized_bytes(last_block_, encoded);
  if (last_block_.size() < kFullBlockBytes) return;
  Block& block = full_blocks_.emplace_back(Block{std::exchange(last_block_, {})});
  if (space_->memory_bytes + block.bytes.size() > space_->max_memory_bytes)
    block.spilled = space_->writer.append_record(block.bytes);
  if (block.spilled) block.bytes.clear();
  block.bytes.shrink_to_fit();
  space_->memory_bytes += block.bytes.size();
}

Piece PieceQueue::take_piece() {
  if (taken_bytes_ == first_block_.size()) {
    taken_bytes_ = 0;
    if (full_blocks_.empty()) {
      first_block_ = std::exchange(last_block_, {});
    } else {
      Block& block = full_blocks_.front();
      space_->memory_bytes -= block.bytes.size();
      first_block_ = block.spilled ? block.spilled->read_bytes() : std::move(block.bytes);
      full_blocks_.pop_front();
    }
  }
  ByteReader reader(ByteSpan(first_block_).subspan(taken_bytes_));
  Piece piece = read_piece(reader);
  piece.encoded = share_bytes(Bytes(piece.encoded.bytes));
  taken_bytes_ = first_block_.size() - reader.get_remaining().size();
  row_count_ -= piece.row_count;
  return piece;
}

void PieceQueue::visit_rows(std::size_t max_row_count, RowVisitor visit) const {
  RowSetCodec codec = RowSetCodec::make_trusting(space_->shape);
  RowSet set(space_->shape.symbol_count);
  set.reserve_rows(std::min(row_count_, max_row_count));
  const auto visit_block = [&](ByteSpan bytes) {
    for (ByteReader reader(bytes); !reader.get_remaining().empty();) {
      const Piece piece = read_piece(reader);
      if (set.get_row_count() != 0 && set.get_row_count() + piece.row_count > max_row_count) {
        visit(set);
        set.clear_rows();
      }
      set.append_rows(codec.decode_piece(piece));
    }
  };
  visit_block(ByteSpan(first_block_).subspan(taken_bytes_));
  for (const Block& block : full_blocks_)
    visit_block(block.spilled ? ByteSpan(block.spilled->read_bytes()) : ByteSpan(block.bytes));
  visit_block(last_block_);
  if (set.get_row_count() != 0) visit(set);
}

void QueueBuilder::append_row(const RowSet& source, std::size_t row) {
  rows_.append_row(source, row);
  if (rows_.rows.targets.size() >= kTransitionsPerSmallPiece ||
      rows_.get_row_count() == codec_.get_max_row_count())
    flush_rows();
}

PieceQueue QueueBuilder::take_queue() && {
  if (rows_.get_row_count() != 0) flush_rows();
  return std::move(queue_);
}

void QueueBuilder::flush_rows() {
  queue_.append_piece(rows_.get_row_count(), codec_.encode_piece(rows_, list_indexes(rows_.get_row_count())));
  rows_.clear_rows();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
