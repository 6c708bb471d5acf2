#include "etcd/client/revision_offset.h"

#include "etcd/client/etcd_codec.h"

namespace dfamin {
namespace {

using nlohmann::json;

/// The revision of an empty database, which no key has.
constexpr std::int64_t kFirstNumber = 1;

std::int64_t get_number(Revision revision) { return revision % kRevisionsPerGeneration; }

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

RevisionOffset::RevisionOffset(const std::vector<KeyValue>& start_revisions,
                               const std::vector<KeyValue>& nonce) {
  for (const KeyValue& entry : start_revisions) json::parse(entry.value).get_to(start_revisions_);
  for (const KeyValue& entry : nonce) nonce_ = std::stoull(entry.value);
}

Generation RevisionOffset::get_generation() const {
  return {start_revisions_.empty() ? 0 : get_generation_counter(start_revisions_.back()), nonce_};
}

std::optional<Revision> RevisionOffset::find_divergence(
    const std::vector<Revision>& other_start_revisions) const {
  const auto [own, other] = std::ranges::mismatch(start_revisions_, other_start_revisions);
  if (other == other_start_revisions.end())
    return own == start_revisions_.end() ? std::nullopt : std::optional(*own);
  return translate_number(get_number(own == start_revisions_.end() ? *other : std::min(*own, *other)));
}

Revision RevisionOffset::translate_number(std::int64_t number) const {
  const auto next = std::ranges::upper_bound(start_revisions_, number, {}, get_number);
  return next == start_revisions_.begin() ? number : *(next - 1) - get_number(*(next - 1)) + number;
}

json RevisionOffset::translate_request(json request) const {
  replace_revisions(request, [this](Revision revision) {
    const bool predates_rebuild = nonce_ != 0 && revision < start_revisions_.front();
    return predates_rebuild ? std::min(revision, kFirstNumber) : get_number(revision);
  });
  return request;
}

json RevisionOffset::translate_reply(json reply) const {
  if (start_revisions_.empty()) return reply;
  replace_revisions(reply, std::bind_front(&RevisionOffset::translate_number, this));
  return reply;
}

json RevisionOffset::encode_generation_condition() const {
  return nonce_ == 0 ? encode_condition(compare_create_revision(kNonceKey, 0))
                     : encode_value_condition(kNonceKey, std::to_string(nonce_));
}

std::vector<Operation> make_generation_writes(Generation generation) {
  const Revision start_revision = generation.counter * kRevisionsPerGeneration + kFirstNumber;
  return {make_put(kStartRevisionsKey, json::array({start_revision}).dump()),
          make_put(kNonceKey, std::to_string(generation.nonce))};
}

}  // namespace dfamin
