#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>

#include "cluster/membership/membership.h"
#include "records/record_store.h"

namespace dfamin {

/// Passes the coordinator's requests to the node's store, on a thread of its own.
class MemberService {
 public:
  MemberService(Transport& transport, const Membership& membership, RecordStore& store);
  ~MemberService();

 private:
  void handle_request(ByteSpan request, const Responder& responder);

  Transport& transport_;
  const Membership& membership_;
  RecordStore& store_;
  std::atomic<int> pending_count_ = 0;
  bool has_failed_ = false;  ///< Only `pool_` uses it.
  boost::asio::thread_pool pool_{1};
};

}  // namespace dfamin
