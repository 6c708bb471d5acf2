#include "job/result_reader.h"

#include <absl/container/btree_map.h>
#include <fmt/core.h>

#include "job/checkpoint_store.h"
#include "job/job_table.h"

namespace dfamin {
namespace {

constexpr std::size_t kMaxCacheEntries = 4;
constexpr std::uint64_t kResponseBytes = 4 << 20;
constexpr std::size_t kMaxResponsePieces = 4096;

}  // namespace

/// The piece locations of one dataset, read on demand.
class ResultReader::PieceIndex {
 public:
  PieceIndex(SegmentRef checkpoint, ResultDataset dataset) : checkpoint_(checkpoint), dataset_(dataset) {}

  std::vector<PieceLocation> locate_pieces(SegmentStore& store, StateId first_state, StateId end_state) {
    const std::lock_guard lock(mutex_);
    load_directories(store, first_state, end_state);
    std::vector<PieceLocation> locations;
    std::uint64_t byte_count = 0;
    for (StateId state = first_state;
         state < end_state && byte_count < kResponseBytes && locations.size() < kMaxResponsePieces;) {
      const auto piece = pieces_by_end_state_.upper_bound(state);
      if (piece == pieces_by_end_state_.end() || piece->second.first_state > state) {
        throw CorruptDataError(fmt::format("result has no piece for state {}", state));
      }
      byte_count += locations.emplace_back(piece->second).range.size;
      state = piece->first;
    }
    return locations;
  }

 private:
  void load_directories(SegmentStore& store, StateId first_state, StateId end_state) {
    if (!unread_segments_) {
      Quotient quotient = read_checkpoint(store, checkpoint_).quotient;
      unread_segments_ =
          std::move(dataset_ == ResultDataset::kRows ? quotient.output.rows : quotient.state_map);
    }
    const auto is_needed = [&](const DatasetSegment& segment) {
      return segment.first_state < end_state && first_state < segment.end_state;
    };
    Dataset needed;
    std::ranges::copy_if(*unread_segments_, std::back_inserter(needed), is_needed);
    for (const PieceLocation& piece : read_piece_locations(store, needed)) {
      pieces_by_end_state_[piece.first_state + piece.row_count] = piece;
    }
    std::erase_if(*unread_segments_, is_needed);
  }

  const SegmentRef checkpoint_;
  const ResultDataset dataset_;
  std::mutex mutex_;  ///< Guards the members below.
  std::optional<Dataset> unread_segments_;
  absl::btree_map<StateId, PieceLocation> pieces_by_end_state_;
};

Job ResultReader::read_complete_job(const std::string& name, JobId job_id) {
  // A complete job never changes, so a download in progress reads nothing from etcd.
  const auto snapshot = node_.mirror.get_snapshot();
  const Job* mirrored = snapshot->find_job(name);
  if (mirrored != nullptr && mirrored->id == job_id && mirrored->record.state == JobState::kComplete)
    return *mirrored;

  Job job = read_job(node_.etcd, name, job_id);
  if (job.record.state != JobState::kComplete) {
    throw JobRefusedError(
        fmt::format("job {} has the state {}, expected complete", name, get_state_name(job.record.state)));
  }
  return job;
}

std::vector<Piece> ResultReader::read_result(const std::string& name, JobId job_id, ResultDataset dataset,
                                             StateId first_state, StateId end_state) {
  const Job job = read_complete_job(name, job_id);
  const Shape& shape =
      dataset == ResultDataset::kRows ? job.record.minimal_shape : job.record.specification.shape;
  if (first_state >= end_state || end_state > shape.state_count) {
    throw InvalidInputError(
        fmt::format("first_state is {} and end_state {}, expected first_state < end_state <= {}", first_state,
                    end_state, shape.state_count));
  }
  const auto store = node_.storage.open_store(job.id);
  const auto locations = open_index(job, dataset)->locate_pieces(*store, first_state, end_state);
  std::vector<SegmentRange> ranges(locations.size());
  std::ranges::transform(locations, ranges.begin(), &PieceLocation::range);
  std::vector<Piece> pieces;
  for (SharedBytes& encoded : store->read_ranges(ranges)) {
    const PieceLocation& location = locations[pieces.size()];
    pieces.push_back({location.first_state, location.row_count, std::move(encoded)});
  }
  return pieces;
}

std::shared_ptr<ResultReader::PieceIndex> ResultReader::open_index(const Job& job, ResultDataset dataset) {
  const std::lock_guard lock(mutex_);
  for (const CacheEntry& entry : cache_) {
    if (entry.job_id == job.id && entry.dataset == dataset) return entry.index;
  }
  if (cache_.size() == kMaxCacheEntries) cache_.pop_front();
  cache_.push_back({job.id, dataset, std::make_shared<PieceIndex>(job.record.result, dataset)});
  return cache_.back().index;
}

}  // namespace dfamin
