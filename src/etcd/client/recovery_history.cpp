#include "etcd/client/recovery_history.h"

#include <ctime>
#include <nlohmann/json.hpp>

namespace dfamin {
namespace {

using nlohmann::json;

constexpr std::int64_t kMaxGenerationStep = 4096;

std::int64_t get_number(Revision revision) { return revision % kRevisionsPerGeneration; }

std::vector<Revision> decode_start_revisions(const std::optional<KeyValue>& record) {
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
    : start_revisions_(decode_start_revisions(record)) {}

bool RecoveryHistory::is_discarded(Revision revision) const {
  return get_number(revision) >= get_number_limit(revision);
}

json RecoveryHistory::translate_request(json request) const {
  replace_revisions(request, [this](Revision revision) { return get_etcd_number(revision); });
  return request;
}

json RecoveryHistory::translate_reply(json reply) const {
  if (start_revisions_.empty()) return reply;
  replace_revisions(reply, [this](std::int64_t number) {
    const auto next = std::ranges::upper_bound(start_revisions_, number, {}, get_number);
    return next == start_revisions_.begin() ? number
                                            : number + get_generation(*(next - 1)) * kRevisionsPerGeneration;
  });
  return reply;
}

/// The number at which the generation of `revision` ended, or 0 if it is that of another survivor's recovery.
std::int64_t RecoveryHistory::get_number_limit(Revision revision) const {
  const std::int64_t generation = get_generation(revision);
  if (generation != 0 && !start_revisions_.empty() &&
      std::ranges::count(start_revisions_, generation, get_generation) == 0)
    return 0;
  const auto next = std::ranges::upper_bound(start_revisions_, generation, {}, get_generation);
  return next == start_revisions_.end() ? kRevisionsPerGeneration : get_number(*next);
}

/// A discarded revision becomes that of the recovery or of the empty store, which matches no other record.
std::int64_t RecoveryHistory::get_etcd_number(Revision revision) const {
  return std::min(get_number(revision), std::max<std::int64_t>(get_number_limit(revision), 1));
}

Revision record_recovery(EtcdClient& member, Revision known_revision) {
  std::vector<Revision> start_revisions = decode_start_revisions(member.get_key(kRecoveriesKey));
  const Revision revision = member.commit_transaction({}).revision;
  // The clock tells apart the recoveries of two survivors that know nothing of each other.
  const std::int64_t generation =
      get_generation(std::max(revision, known_revision)) + 1 + std::time(nullptr) % kMaxGenerationStep;
  start_revisions.push_back(generation * kRevisionsPerGeneration + get_number(revision) + 1);
  member.put_key(kRecoveriesKey, json(start_revisions).dump());
  return start_revisions.back();
}

}  // namespace dfamin
