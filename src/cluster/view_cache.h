#pragma once

#include <list>
#include <mutex>

#include "cluster/membership.h"

namespace dfamin {

/// The latest ClusterView and its subscribers. Thread-safe. See Membership for the contracts.
class ViewCache {
 public:
  std::shared_ptr<const ClusterView> get_view() const {
    const std::lock_guard lock(view_mutex_);
    return view_;
  }

  void publish_view(ClusterView view) {
    const std::lock_guard callback_lock(callback_mutex_);
    const auto shared_view = std::make_shared<const ClusterView>(std::move(view));
    {
      const std::lock_guard view_lock(view_mutex_);
      view_ = shared_view;
    }
    for (const auto& callback : callbacks_) callback(shared_view);
  }

  Membership::Subscription subscribe(Membership::ViewCallback callback) {
    const std::lock_guard lock(callback_mutex_);
    callback(get_view());
    const auto position = callbacks_.insert(callbacks_.end(), std::move(callback));
    return {this, [position](ViewCache* cache) {
              const std::lock_guard erase_lock(cache->callback_mutex_);
              cache->callbacks_.erase(position);
            }};
  }

 private:
  std::mutex callback_mutex_;  // Guards callbacks_, and is held while one runs.
  std::list<Membership::ViewCallback> callbacks_;
  mutable std::mutex view_mutex_;  // Guards view_.
  std::shared_ptr<const ClusterView> view_ = std::make_shared<const ClusterView>();
};

}  // namespace dfamin
