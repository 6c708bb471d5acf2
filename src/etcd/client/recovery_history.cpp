#include "etcd/client/recovery_history.h"

#include <nlohmann/json.hpp>

namespace dfamin {
namespace {

using nlohmann::json;

std::vector<std::int64_t> decode_start_numbers(const std::optional<KeyValue>& record) {
  return json::parse(record ? record->value : "[]");
}

// NOLINTNEXTLINE(misc-no-recursion): transactions nest twice at most.
void replace_revisions(json& message, const std::function<std::int64_t(std::int64_t)>& convert) {
  for (const auto& field : message.items()) {
    if (field.value().is_structured()) {
      replace_revisions(field.value(), convert);
    } else if (field.key().ends_with("revision")) {
      field.value() = std::to_string(convert(std::stoll(field.value().get<std::string>())));
    }
  }
}

}  // namespace

RecoveryHistory::RecoveryHistory(const std::optional<KeyValue>& record)
    : start_numbers_(decode_start_numbers(record)) {}

json RecoveryHistory::translate_request(json request) const {
  replace_revisions(request, [this](Revision revision) { return get_etcd_number(revision); });
  return request;
}

json RecoveryHistory::translate_reply(json reply) const {
  if (start_numbers_.empty()) return reply;
  replace_revisions(reply, [this](std::int64_t number) {
    return number + kRevisionsPerRecovery *
                        (std::ranges::upper_bound(start_numbers_, number) - start_numbers_.begin());
  });
  return reply;
}

/// The number at which the next recovery after `revision` started.
std::int64_t RecoveryHistory::get_number_limit(Revision revision) const {
  const std::size_t recovery_count = revision / kRevisionsPerRecovery;
  return recovery_count < start_numbers_.size() ? start_numbers_[recovery_count] : kRevisionsPerRecovery;
}

/// A discarded revision becomes that of the recovery, which keeps its order and matches no other record.
std::int64_t RecoveryHistory::get_etcd_number(Revision revision) const {
  return std::min(revision % kRevisionsPerRecovery, get_number_limit(revision));
}

Revision record_recovery(EtcdClient& member) {
  std::vector<std::int64_t> start_numbers = decode_start_numbers(member.get_key(kRecoveriesKey));
  start_numbers.push_back(member.commit_transaction({}).revision % kRevisionsPerRecovery + 1);
  member.put_key(kRecoveriesKey, json(start_numbers).dump());
  return start_numbers.back() + kRevisionsPerRecovery * std::ssize(start_numbers);
}

}  // namespace dfamin
