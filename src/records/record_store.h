#pragma once

#include <mutex>

#include "records/publication_messages.h"
#include "records/record_set.h"

namespace dfamin {

struct StoreState {
  /// The highest generation that the store has promised to a rebuild, or accepted a publication of.
  Generation promise;
  /// False for a new or damaged store, until it has had all records of a completed publication.
  bool is_complete = false;

  bool operator==(const StoreState&) const = default;
};

struct StoreContent {
  StoreState state;
  RecordSet records;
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
};

/// A member's records. What a method returns is durable; if the disk fails, it throws the error of the
/// RecordLog instead. Thread-safe; methods block while another one writes.
class RecordStore {
 public:
  /// `log` must outlive the store.
  explicit RecordStore(RecordLog& log);

  /// Reports a failure of the disk in the reply. The store then follows the publications in memory, so that a
  /// node with a full disk still learns which fragments to delete.
  PublishReply handle_publication(const PublishRequest& request);

  /// Raises the promise to `generation` if that has a higher counter, and returns the promise. From then on,
  /// the publications of generations with a lower counter are refused.
  Generation save_promise(const Generation& generation);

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

  /// Returns the ended and deleted jobs whose record a majority is known to have synced.
  std::vector<JobHeader> list_published_ends() const;
  /// Increases when the result of list_published_ends may have changed.
  std::uint64_t get_published_end_count() const;

 private:
  // These require that `mutex_` is held.
  void raise_promise(const Generation& generation);
  bool is_superseded(const Generation& generation) const;
  void note_unpublished_ends();
  void mark_all_ends_unpublished();
  void confirm_publication(std::uint64_t published_digest);
  PublishStatus merge_comparison(const RecordComparison& comparison, RecordOffer& reply_offer);
  void save_changes();
  void discard_unsaved_changes();

  RecordLog& log_;
  mutable std::mutex mutex_;  ///< Guards the members below, and `log_`.
  StoreContent content_;
  StoreState saved_state_;
  RecordChanges unsaved_changes_;
  std::size_t noted_change_count_ = 0;  ///< Of `unsaved_changes_`, by note_unpublished_ends.
  bool needs_rewrite_ = false;          ///< `unsaved_changes_` has dropped some.
  Revision published_revision_ = 0;
  std::set<JobId> unpublished_end_ids_;
  std::uint64_t published_end_count_ = 0;
};

}  // namespace dfamin
