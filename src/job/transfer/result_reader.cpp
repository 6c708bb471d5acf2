#include "job/transfer/result_reader.h"

#include <absl/container/btree_map.h>
#include <fmt/core.h>

#include "engine/result_index.h"
#include "job/records/job_table.h"
#include "job/records/manifests.h"
#include "rows/dispatch.h"

namespace dfamin {
namespace {

constexpr std::size_t kMaxCacheEntries = 4;
constexpr std::uint64_t kResponseBytes = 4 << 20;
constexpr std::size_t kMaxResponsePieces = 4096;

/// Returns the legacy pieces of `pieces` from the one that contains `first_state`, up to `end_state` or the
/// size of a response.
std::vector<ResultPiece> convert_response(const Shape& shape, DigestFormula formula,
                                          std::span<const ResultPiece> pieces, StateNumber first_state,
                                          StateNumber end_state) {
  std::vector<ResultPiece> converted;
  std::uint64_t byte_count = 0;
  for (const ResultPiece& piece : pieces) {
    if (byte_count >= kResponseBytes) break;
    std::uint64_t digest = 0;
    get_row_operations(shape).convert_to_legacy_pieces(shape, piece, formula, [&](LegacyPiece legacy) {
      const StateRange range = legacy.range;
      digest += legacy.digest;
      if (range.get_end_state() <= first_state || range.first_state >= end_state ||
          byte_count >= kResponseBytes)
        return;
      byte_count += legacy.encoded.size();
      converted.push_back(
          {{range.first_state, range.row_count, share_bytes(std::move(legacy.encoded))}, legacy.digest});
    });
    if (digest != piece.digest) {
      throw CorruptDataError(fmt::format("piece at state {} has the digest {:016x}, expected {:016x}",
                                         piece.first_state, digest, piece.digest));
    }
  }
  return converted;
}

bool is_in_mapping(ResultDataset dataset) {
  return dataset == ResultDataset::kStateIds || dataset == ResultDataset::kLabelTable;
}

StateNumber count_items(const JobRecord& record, ResultDataset dataset) {
  const JobSpecification& job = record.specification;
  if (is_in_mapping(dataset))
    return dataset == ResultDataset::kStateIds ? job.shards.id_count : job.shards.label_count;
  return (dataset == ResultDataset::kRows ? record.minimal_shape : job.shape).state_count;
}

}  // namespace

/// The result index of one dataset, read on demand.
class ResultReader::PieceIndex {
 public:
  PieceIndex(const JobRecord& record, ResultDataset dataset)
      : manifest_(record.result), mapping_(record.specification.shards.mapping), dataset_(dataset) {}

  std::vector<VerifiedPiece> locate_pieces(SegmentStore& store, StateNumber first_state,
                                           StateNumber end_state) {
    const auto arrival_time = Clock::now();
    const std::lock_guard lock(mutex_);
    // Otherwise the requests that waited for a failed read would time out one after another.
    if (failure_time_ > arrival_time) throw UnavailableError(failure_);
    try {
      load_segments(store, first_state, end_state);
    } catch (const UnavailableError& error) {
      failure_time_ = Clock::now();
      failure_ = error.what();
      throw;
    }
    std::vector<VerifiedPiece> entries;
    std::uint64_t byte_count = 0;
    for (StateNumber state = first_state;
         state < end_state && byte_count < kResponseBytes && entries.size() < kMaxResponsePieces;) {
      const auto piece = pieces_by_end_state_.upper_bound(state);
      if (piece == pieces_by_end_state_.end() || piece->second.location.first_state > state) {
        throw CorruptDataError(fmt::format("result has no piece for state {}", state));
      }
      byte_count += entries.emplace_back(piece->second).location.range.size;
      state = piece->first;
    }
    return entries;
  }

 private:
  void load_segments(SegmentStore& store, StateNumber first_state, StateNumber end_state) {
    if (!unread_segments_) unread_segments_ = read_segment_list(store);
    const auto is_needed = [&](const DatasetSegment& segment) {
      return segment.first_state < end_state && first_state < segment.end_state;
    };
    Dataset needed;
    std::ranges::copy_if(*unread_segments_, std::back_inserter(needed), is_needed);
    for (const VerifiedPiece& piece : read_entries(store, needed)) {
      pieces_by_end_state_[piece.location.first_state + piece.location.row_count] = piece;
    }
    std::erase_if(*unread_segments_, is_needed);
  }

  Dataset read_segment_list(SegmentStore& store) {
    const ResultManifest manifest = read_result_manifest(store, manifest_);
    has_index_ = !is_in_mapping(dataset_) || manifest.has_table_indexes();
    if (has_index_) return *manifest.get_indexes().at(static_cast<std::size_t>(dataset_));
    StoredMapping mapping = read_mapping_manifest(store, mapping_);
    return std::move(dataset_ == ResultDataset::kStateIds ? mapping.state_ids : mapping.label_table);
  }

  /// Without an index, `segments` are those of the table itself, whose pieces get the digest 0.
  Buffer<VerifiedPiece> read_entries(SegmentStore& store, const Dataset& segments) const {
    if (has_index_) return read_result_index(store, segments);
    Buffer<VerifiedPiece> entries;
    for (const PieceLocation& piece : read_piece_locations(store, segments)) entries.push_back({piece});
    return entries;
  }

  const SegmentRef manifest_;
  const SegmentRef mapping_;
  const ResultDataset dataset_;
  std::mutex mutex_;  ///< Guards the members below.
  bool has_index_ = true;
  Clock::time_point failure_time_;
  std::string failure_;
  std::optional<Dataset> unread_segments_;
  absl::btree_map<StateNumber, VerifiedPiece> pieces_by_end_state_;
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

std::vector<ResultPiece> ResultReader::read_result(const std::string& name, JobId job_id,
                                                   ResultDataset dataset, StateNumber first_state,
                                                   StateNumber end_state, PieceVersion version) {
  const Job job = read_complete_job(name, job_id);
  // Such a client would write the state map without its IDs, and the labels without their table.
  if (version == PieceVersion::kLegacy && job.record.specification.has_shards() && !is_in_mapping(dataset)) {
    throw InvalidInputError(fmt::format(
        "job {} was made of shard files, whose result needs piece_version {}; download it with release 0.5.0 "
        "or later",
        name, static_cast<unsigned>(PieceVersion::kCurrent)));
  }
  const StateNumber item_count = count_items(job.record, dataset);
  if (first_state >= end_state || end_state > item_count) {
    throw InvalidInputError(
        fmt::format("first_state is {} and end_state {}, expected first_state < end_state <= {}", first_state,
                    end_state, item_count));
  }
  const auto store = stores_.open_store(job, Retention::kResult);
  const auto entries = open_index(job, dataset)->locate_pieces(*store, first_state, end_state);
  std::vector<SegmentRange> ranges(entries.size());
  std::ranges::transform(entries, ranges.begin(),
                         [](const VerifiedPiece& piece) { return piece.location.range; });
  std::vector<ResultPiece> pieces;
  for (SharedBytes& encoded : store->read_ranges(ranges)) {
    const auto& [location, digest] = entries[pieces.size()];
    pieces.push_back({{location.first_state, location.row_count, std::move(encoded)}, digest});
  }
  if (dataset != ResultDataset::kRows || version != PieceVersion::kLegacy) return pieces;
  return convert_response(job.record.minimal_shape, job.record.digest_formula, pieces, first_state,
                          end_state);
}

std::shared_ptr<ResultReader::PieceIndex> ResultReader::open_index(const Job& job, ResultDataset dataset) {
  const std::lock_guard lock(mutex_);
  for (const CacheEntry& entry : cache_) {
    if (entry.job_id == job.id && entry.dataset == dataset) return entry.index;
  }
  if (cache_.size() == kMaxCacheEntries) cache_.pop_front();
  cache_.push_back({job.id, dataset, std::make_shared<PieceIndex>(job.record, dataset)});
  return cache_.back().index;
}

}  // namespace dfamin
