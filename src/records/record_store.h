#pragma once

#include <atomic>
#include <mutex>

#include "config/disk_state.h"
#include "records/publication_messages.h"
#include "records/record_set.h"

namespace dfamin {

struct StoreState {
  /// The highest generation that the store has promised to a rebuild, or accepted a publication of.
  Generation promise;
  /// False for a new or damaged store, until it is admitted.
  bool is_complete = false;
  // A copy of the file would include these two, so only a MarkedRecordLog saves them.
  DiskState disk = DiskState::kIntact;
  Generation admitting_generation;  ///< Its rebuild has counted this store, so its records admit it.

  DiskState get_disk_state() const { return is_complete ? disk : DiskState::kEmpty; }
  /// Whether the store has forgotten nothing on which a majority relies.
  bool is_admitted() const { return get_disk_state() == DiskState::kIntact; }
  bool operator==(const StoreState&) const = default;
};

struct StoreContent {
  StoreState state;
  RecordSet records;

  bool has_records() const { return state.is_complete && !records.get_members().members.empty(); }
};

/// The durable side of a RecordStore.
class RecordLog {
 public:
  virtual ~RecordLog() = default;

  /// Returns what was saved, or after damage an earlier content that is not complete. Is called once.
  virtual StoreContent load_content() = 0;
  /// Atomically and durably saves `content`, which `changes` have made of the content that was last saved.
  /// After an exception, the next call includes the same changes.
  virtual void save_content(const StoreContent& content, const RecordChanges& changes) = 0;
  /// Likewise for any `content`.
  virtual void rewrite_content(const StoreContent& content) = 0;
  /// Whether load_content might not return what was last loaded or saved. Only rewrite_content clears that.
  virtual bool is_damaged() = 0;
};

struct StoreActivity {
  std::uint64_t completion_count = 0;  ///< Of the requests that showed a further completed publication.
  std::uint64_t refusal_count = 0;
  bool has_records = false;  ///< See StoreContent.
  bool is_admitted = false;  ///< See StoreState. Also false while a damaged log cannot be rewritten.
};

/// A member's records. What a method returns is durable; if the disk fails, it throws the error of the
/// RecordLog instead. A damaged log is first rewritten from memory. Thread-safe; methods block while another
/// one writes.
class RecordStore {
 public:
  /// `log` must outlive the store. `incarnation` is not 0, and differs from that of every earlier store.
  RecordStore(RecordLog& log, std::uint64_t incarnation);

  std::uint64_t get_incarnation() const { return incarnation_; }

  /// Reports a failure of the disk in the reply. The store then follows the publications in memory, so that a
  /// node with a full disk still learns which fragments to delete.
  PublishReply handle_publication(const PublishRequest& request);

  /// Raises the promise to `generation` if that has a higher counter, and returns the promise. From then on,
  /// the publications of generations with a lower counter are refused.
  Generation save_promise(const Generation& generation);

  /// The rebuild of `generation` has had the promise of this incarnation.
  void expect_import(const Generation& generation);
  /// The operator states that no reboot has hidden a rollback.
  void confirm_disk();

  /// Returns the result of `read` for the StoreContent, which does not change meanwhile.
  auto read_content(auto read) {
    const std::lock_guard lock(mutex_);
    save_changes();
    return read(std::as_const(content_));
  }

  /// Works even if the disk fails, and so may include records that are not durable.
  RecordSet copy_records() const;

  /// The latest revision of the last completed publication whose records the store has had since its
  /// construction, or 0.
  Revision get_published_revision() const;

  /// Does not block.
  StoreActivity get_activity() const {
    return {completion_count_, refusal_count_, has_records_, is_admitted_};
  }

  /// Returns the ended and deleted jobs whose record a majority is known to have synced.
  std::vector<JobHeader> list_published_ends() const;
  /// Increases when the result of list_published_ends may have changed.
  std::uint64_t get_published_end_count() const;

 private:
  // These require that `mutex_` is held.
  void raise_promise(const Generation& generation);
  bool is_superseded(const Generation& generation) const;
  void admit_if_current(const PublishRequest& request);
  void note_unpublished_ends();
  void mark_all_ends_unpublished();
  void confirm_publication(std::uint64_t published_digest);
  PublishStatus merge_comparison(const RecordComparison& comparison, RecordOffer& reply_offer);
  void save_changes();
  void discard_unsaved_changes();

  RecordLog& log_;
  const std::uint64_t incarnation_;
  std::atomic<std::uint64_t> completion_count_ = 0;
  std::atomic<std::uint64_t> refusal_count_ = 0;
  std::atomic<bool> has_records_ = false;
  std::atomic<bool> is_admitted_ = false;
  mutable std::mutex mutex_;  ///< Guards the members below, and `log_`.
  StoreContent content_;
  StoreState saved_state_;
  RecordChanges unsaved_changes_;
  std::size_t noted_change_count_ = 0;   ///< Of `unsaved_changes_`, by note_unpublished_ends.
  bool needs_rewrite_ = false;           ///< `unsaved_changes_` has dropped some.
  std::uint64_t publication_count_ = 0;  ///< Of the latest request that was not refused.
  Revision published_revision_ = 0;
  std::set<JobId> unpublished_end_ids_;
  std::uint64_t published_end_count_ = 0;
};

}  // namespace dfamin
