#include "job/publication/publication_service.h"

#include <spdlog/spdlog.h>

#include "base/process.h"
#include "job/publication/publication_term.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr auto kPeriodicInterval = 1s;
/// Bounds the coordinator's calls at 2,000 a second.
constexpr auto kDemandIntervalPerMember = 500us;
constexpr auto kCheckInterval = 100ms;
/// A failure is a problem of the cluster once no publication has completed for this long.
constexpr auto kMinProblemDuration = 2s;

}  // namespace

PublicationService::PublicationService(const NodeContext& node, RecordStore& store)
    : node_(node),
      store_(store),
      thread_([this](const std::stop_token& stop_token) { run_loop(stop_token); }) {
  node_.transport.register_handler(kAwaitPublicationMethod,
                                   [this](NodeId, const Bytes& request, const Responder& responder) {
                                     const std::lock_guard lock(mutex_);
                                     Waiter waiter{decode_message<PublicationDemand>(request), responder};
                                     if (waiter.demand.fencing_token == published_term_)
                                       waiter.required_change_revision = published_change_revision_;
                                     waiters_.push_back(std::move(waiter));
                                     wakeup_->notify_waiter();
                                   });
  serve_calls(node_.transport, kListRecordProblemsMethod, [this] { return list_problems(); });
}

PublicationService::~PublicationService() {
  node_.transport.unregister_handler(kListRecordProblemsMethod);
  node_.transport.unregister_handler(kAwaitPublicationMethod);
  thread_.request_stop();
  wakeup_->notify_waiter();
  thread_.join();
  for (const Waiter& waiter : take_waiters()) waiter.responder.send_error("the coordinator is stopping");
}

void PublicationService::run_loop(const std::stop_token& stop_token) {
  raise_thread_priority();  // Every answer to a client waits for this thread.
  while (!stop_token.stop_requested()) {
    Clock::time_point wakeup_time = Clock::now() + kCheckInterval;
    try {
      update_term(stop_token);
      if (term_) wakeup_time = std::min(wakeup_time, run_due_publication());
    } catch (const std::exception& error) {
      spdlog::debug("publication: {}", error.what());
    }
    if (!term_) {
      for (const Waiter& waiter : take_waiters())
        waiter.responder.send_error("this node is not the coordinator");
    }
    wakeup_->wait_until(wakeup_time);
  }
}

void PublicationService::update_term(const std::stop_token& stop_token) {
  const auto view = node_.membership.get_view();
  const bool is_coordinator =
      view->is_coordinator(node_.config.address.id) && view->version == node_.config.program_version;
  if (term_ && is_coordinator && term_->get_coordinator() == *view->coordinator) return;
  term_.reset();
  {
    const std::lock_guard lock(mutex_);
    problems_.clear();
    error_.clear();
    success_time_ = next_periodic_time_ = Clock::now();
  }
  if (is_coordinator)
    term_ = std::make_unique<PublicationTerm>(node_, *view->coordinator, store_.copy_records(), wakeup_,
                                              stop_token);
}

Clock::time_point PublicationService::run_due_publication() {
  term_->exchange_messages();
  const Clock::time_point now = Clock::now();
  const bool is_periodic = now >= next_periodic_time_;
  const bool is_awaited = !has_failed_ && term_->is_publication_awaited();
  if (!is_periodic && now < next_demand_time_) return std::min(next_demand_time_, next_periodic_time_);
  std::vector<Waiter> waiters = take_waiters();
  std::erase_if(waiters, [&](const Waiter& waiter) {
    if (waiter.demand.fencing_token == term_->get_coordinator().fencing_token) return false;
    waiter.responder.send_error("the coordinator has changed");
    return true;
  });
  if (!is_periodic && waiters.empty() && !is_awaited) return next_periodic_time_;
  if (is_periodic) next_periodic_time_ = now + kPeriodicInterval;
  next_demand_time_ = now + kDemandIntervalPerMember * static_cast<int>(term_->get_member_count());
  has_failed_ = true;
  publish_for(std::move(waiters), is_periodic);
  has_failed_ = false;
  term_->announce_placement();
  term_->answer_operator_requests();
  if (term_->advance_members()) next_periodic_time_ = now;
  return now;
}

/// Throws if the publication fails.
void PublicationService::publish_for(std::vector<Waiter> waiters, bool is_periodic) {
  std::vector<PublicationDemand> demands(waiters.size());
  std::ranges::transform(waiters, demands.begin(), &Waiter::demand);
  std::string error;
  try {
    term_->publish_records(demands, is_periodic);
    const std::lock_guard lock(mutex_);
    published_term_ = term_->get_coordinator().fencing_token;
    published_change_revision_ = term_->make_result({}).latest_change_revision;
  } catch (const std::exception& failure) {
    error = failure.what();
  }
  for (const Waiter& waiter : waiters) {
    if (error.empty()) {
      PublicationResult result = term_->make_result(waiter.demand);
      result.required_change_revision =
          waiter.required_change_revision.value_or(result.latest_change_revision);
      waiter.responder.send_reply(encode_message(result));
    } else {
      waiter.responder.send_error(error);
    }
  }
  std::vector<std::string> problems = term_->list_problems();
  const std::lock_guard lock(mutex_);
  problems_ = std::move(problems);
  if (!error.empty() && error_.empty()) spdlog::warn("event=publication_failed reason=\"{}\"", error);
  error_ = error;
  if (!error.empty()) throw UnavailableError(error);
  success_time_ = Clock::now();
}

std::vector<PublicationService::Waiter> PublicationService::take_waiters() {
  const std::lock_guard lock(mutex_);
  return std::exchange(waiters_, {});
}

std::vector<std::string> PublicationService::list_problems() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> problems = problems_;
  if (!error_.empty() && Clock::now() >= success_time_ + kMinProblemDuration)
    problems.push_back(
        fmt::format("Requests about jobs fail, because the records cannot be stored: {}.", error_));
  return problems;
}

}  // namespace dfamin
