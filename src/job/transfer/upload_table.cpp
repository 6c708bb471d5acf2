#include "job/transfer/upload_table.h"

#include "job/records/paged_read.h"
#include "job/records/symbol_store.h"

namespace dfamin {
namespace {

/// Keeps a record within the size that paged_read.cpp assumes.
constexpr std::size_t kMaxBatchSize = 48;
/// Bounds the memory while etcd is slow. A dropped receipt only causes its segment to be sent again.
constexpr std::size_t kMaxUnsavedBatchCount = 2048;

/// Of UploadTable::make_reads.
enum ReadIndex : std::uint8_t { kRecordRead, kSymbolHashRead, kFirstPartRead, kFirstReceiptRead };

Operation make_get_first(const std::string& prefix) { return make_get_range(prefix, prefix + '\xff', 1); }

}  // namespace

std::vector<Operation> UploadTable::make_reads(const std::string& job_name) {
  const JobKeys keys(job_name);
  return {make_get(keys.record), make_get(keys.symbol_hash), make_get_first(keys.part_prefix),
          make_get_first(keys.receipt_prefix)};
}

UploadTable::UploadTable(EtcdClient& etcd, std::span<const std::vector<KeyValue>> entries)
    : job_(decode_job(entries[kRecordRead].at(0))), keys_(job_.name) {
  for (const KeyValue& entry : entries[kSymbolHashRead]) job_.symbol_hash = decode_symbol_hash(entry);
  if (job_.record.state != JobState::kUploading) return;
  if (!entries[kFirstPartRead].empty()) {
    visit_part_records(etcd, job_.name, 0, [&](const nlohmann::json& fields) {
      insert_part(fields.get<PartRecord>());
      return true;
    });
  }
  if (!entries[kFirstReceiptRead].empty()) {
    visit_records(etcd, keys_.receipt_prefix, [&](const nlohmann::json& batch) {
      saved_receipt_states_.insert(batch.at("part").get<PartRange>().first_state);
      return true;
    });
  }
}

UploadReply UploadTable::apply_action(UploadAction action, Clock::duration activity_interval,
                                      WriteBudget& budget) {
  use_time_ = Clock::now();
  if (const auto* query = std::get_if<FindParts>(&action)) return find_parts(*query);
  if (const auto* begin = std::get_if<BeginPart>(&action))
    return begin_part(begin->part, activity_interval, budget);
  if (auto* parts = std::get_if<AddParts>(&action)) return {add_parts(std::move(*parts), budget)};
  if (auto* replacement = std::get_if<ReplacePart>(&action))
    return {replace_part(std::move(replacement->part), budget)};
  if (auto* receipt = std::get_if<AddReceipt>(&action)) add_receipt(std::move(*receipt));
  if (const auto* symbols = std::get_if<AddSymbols>(&action)) add_symbols(*symbols, budget);
  if (std::holds_alternative<SaveReceipts>(action)) write_receipts(budget);
  return {};
}

std::optional<Clock::time_point> UploadTable::find_oldest_receipt_time() const {
  if (unsaved_receipts_.empty()) return std::nullopt;
  return unsaved_receipts_.front().arrival_time;
}

void UploadTable::write_receipts(WriteBudget& budget) {
  for (; !unsaved_receipts_.empty() && !budget.is_exhausted(); unsaved_receipts_.pop_front()) {
    const auto& [part, arrival_time, receipts] = unsaved_receipts_.front();
    add_write(make_put(keys_.get_receipt_prefix(part.first_state) + std::to_string(receipts[0].first_state),
                       encode_record({{"part", part}, {"receipts", receipts}})),
              budget);
    saved_receipt_states_.insert(part.first_state);
    write_activity(budget);
  }
}

UploadReply UploadTable::find_parts(const FindParts& query) const {
  UploadReply reply{.parts = {.total_count = parts_.size()},
                    .symbol_hash = job_.symbol_hash,
                    .has_symbols = has_symbols(query.symbol_hash),
                    .result_digest = result_digest_};
  if (!parts_.empty()) reply.parts.first_part = parts_.begin()->second.range;
  std::vector<PartRecord>& records = reply.parts.records;
  for (const PartRange& range : query.ranges) {
    const PartRecord* part = find_overlap(range);
    if (part != nullptr && (records.empty() || records.back().range != part->range)) records.push_back(*part);
  }
  return reply;
}

UploadReply UploadTable::begin_part(const PartRange& part, Clock::duration activity_interval,
                                    WriteBudget& budget) {
  if (job_.record.may_have_refusals) add_write(make_delete(keys_.upload_error), budget);
  if (job_.record.may_have_refusals || !activity_time_ || Clock::now() > *activity_time_ + activity_interval)
    write_activity(budget);
  UploadReply reply{.has_saved_receipts = saved_receipt_states_.contains(part.first_state)};
  for (const ReceiptBatch& batch : unsaved_receipts_) {
    if (batch.part == part) std::ranges::copy(batch.receipts, std::back_inserter(reply.unsaved_receipts));
  }
  return reply;
}

void UploadTable::add_receipt(AddReceipt addition) {
  if (job_.record.state != JobState::kUploading || find_overlap(addition.part) != nullptr) return;
  auto batch = std::ranges::find_if(unsaved_receipts_, [&](const ReceiptBatch& other) {
    return other.part == addition.part && other.receipts.size() < kMaxBatchSize;
  });
  if (batch == unsaved_receipts_.end()) {
    if (unsaved_receipts_.size() == kMaxUnsavedBatchCount) return;
    batch = unsaved_receipts_.insert(batch, {addition.part, Clock::now()});
  }
  batch->receipts.push_back(std::move(addition.receipt));
}

void UploadTable::add_symbols(const AddSymbols& symbols, WriteBudget& budget) {
  if (has_symbols(symbols.hash) && !symbols.is_replacement) return;
  added_symbol_hashes_.insert(symbols.hash);
  add_write(make_symbol_content_update(keys_, symbols.hash, symbols.segment), budget);
}

UploadOutcome UploadTable::add_parts(AddParts addition, WriteBudget& budget) {
  const auto is_conflicting = [&](const PartRecord& part) {
    return job_.record.state != JobState::kUploading || find_overlap(part.range) != nullptr ||
           (!parts_.empty() && !parts_.begin()->second.range.has_shape_of(part.range)) ||
           (!result_digest_.empty() && !part.result_digest.empty() && part.result_digest != result_digest_) ||
           parts_.size() + addition.parts.size() > kMaxPartCount;
  };
  const bool changes_names = !addition.symbol_hash.empty() && addition.symbol_hash != job_.symbol_hash;
  if (std::ranges::any_of(addition.parts, is_conflicting) || (changes_names && !job_.symbol_hash.empty()))
    return UploadOutcome::kConflict;

  if (changes_names) {
    job_.symbol_hash = addition.symbol_hash;
    add_write(make_symbol_hash_update(keys_, job_.symbol_hash, addition.symbol_origin), budget);
  }
  for (PartRecord& part : addition.parts) {
    const PartRange range = part.range;
    add_write(make_put(keys_.get_part_key(range.get_end_state()), encode_record(part)), budget);
    if (saved_receipt_states_.erase(range.first_state) > 0)
      add_write(make_delete_prefix(keys_.get_receipt_prefix(range.first_state)), budget);
    insert_part(std::move(part));
  }
  unsaved_receipts_.remove_if([&](const ReceiptBatch& batch) { return find_overlap(batch.part) != nullptr; });
  write_activity(budget);
  return UploadOutcome::kDone;
}

UploadOutcome UploadTable::replace_part(PartRecord part, WriteBudget& budget) {
  const auto stored = parts_.find(part.range.get_end_state());
  if (stored == parts_.end() || stored->second.range != part.range || stored->second.hash != part.hash)
    return UploadOutcome::kConflict;
  part.result_digest = stored->second.result_digest;
  part.is_of_current_client = stored->second.is_of_current_client;
  add_write(make_put(keys_.get_part_key(stored->first), encode_record(part)), budget);
  stored->second = std::move(part);
  write_activity(budget);
  return UploadOutcome::kDone;
}

void UploadTable::insert_part(PartRecord part) {
  if (!part.result_digest.empty()) result_digest_ = part.result_digest;
  const StateNumber end_state = part.range.get_end_state();
  parts_.emplace(end_state, std::move(part));
}

const PartRecord* UploadTable::find_overlap(const PartRange& range) const {
  const auto next = parts_.upper_bound(range.first_state);
  return next != parts_.end() && next->second.range.first_state < range.get_end_state() ? &next->second
                                                                                        : nullptr;
}

bool UploadTable::has_symbols(const std::string& hash) const {
  return hash == job_.symbol_hash || added_symbol_hashes_.contains(hash);
}

void UploadTable::add_write(Operation operation, WriteBudget& budget) {
  const std::string key = operation.key;
  const std::size_t byte_count = key.size() + operation.value.size();
  if (pending_writes_.insert_or_assign(key, std::move(operation)).second) ++budget.operation_count;
  budget.byte_count += byte_count;
}

void UploadTable::write_activity(WriteBudget& budget) {
  if (!pending_writes_.contains(keys_.activity)) add_write(keys_.make_activity_update(), budget);
  activity_time_ = Clock::now();
}

}  // namespace dfamin
