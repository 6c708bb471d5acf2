#include "cli/result_writer.h"

#include "automaton/part.h"

namespace dfamin {
namespace {

/// These expand rows faster than one thread writes them. More would only compete with the verifier.
constexpr unsigned kMaxUncompressedThreadCount = 4;

}  // namespace

ResultWriter::ResultWriter(SegmentStore& store, OutputPaths paths, unsigned thread_count,
                           TextOptions text_options, std::span<const std::uint64_t> state_ids)
    : store_(store),
      paths_(std::move(paths)),
      thread_count_(thread_count),
      text_options_(std::move(text_options)),
      state_ids_(state_ids) {
  const std::optional<PartFormat> format = find_part_format(paths_.output);
  if (thread_count > 1 && format && !format->is_compressed && format->layout != PartLayout::kCompact) {
    thread_count_ = std::min(thread_count, kMaxUncompressedThreadCount);
    reserved_file_ = std::make_unique<AtomicFile>(paths_.output);
    reserver_.emplace(*reserved_file_);
  }
}

void ResultWriter::reserve_states(std::uint64_t state_count, std::uint32_t symbol_count) {
  if (reserver_)
    reserver_->request_size(state_count * get_table_row_size(symbol_count, get_id_width(state_count)));
}

void ResultWriter::start_writing(const Checkpoint& checkpoint) {
  reserver_.reset();
  pending_files_ = {};
  pending_files_ = std::async(thread_count_ > 1 ? std::launch::async : std::launch::deferred,
                              &ResultWriter::write_files, this, checkpoint, std::move(reserved_file_));
}

void ResultWriter::commit_files(const Checkpoint& verified, DerivedFiles derived_files) {
  const PendingFiles files = pending_files_.get();
  if (files.state_map) {
    files.state_map->validate_entries(verified.state_map_digest);
    derived_files.state_map = files.state_map->take_file();
  }
  files.automaton->commit_file(verified.digest, std::move(derived_files));
}

ResultWriter::PendingFiles ResultWriter::write_files(const Checkpoint& checkpoint,
                                                     std::unique_ptr<AtomicFile> reserved_file) const {
  const StoredAutomaton& output = checkpoint.quotient.output;
  PendingFiles files{std::make_unique<AutomatonWriter>(paths_.output, output.shape,
                                                       StateRange{0, output.shape.state_count}, thread_count_,
                                                       text_options_, std::move(reserved_file))};
  visit_pieces(store_, output.rows, [&](const Piece& piece) { files.automaton->add_piece(piece); });
  if (!paths_.state_map.empty()) {
    StateIdReader read_ids = [this](StateRange range) {
      return Buffer<std::uint64_t>(
          state_ids_.first(std::min(range.get_end_state(), state_ids_.size())).subspan(range.first_state));
    };
    if (state_ids_.empty()) read_ids = nullptr;
    files.state_map =
        std::make_unique<StateMapWriter>(paths_.state_map, checkpoint.input.shape.state_count,
                                         StateRange{0, checkpoint.input.shape.state_count}, read_ids);
    visit_pieces(store_, checkpoint.quotient.state_map,
                 [&](const Piece& piece) { files.state_map->add_piece(piece); });
  }
  files.automaton->sync_rows();
  return files;
}

}  // namespace dfamin
