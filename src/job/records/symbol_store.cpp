#include "job/records/symbol_store.h"

#include <fmt/core.h>

#include "base/base64.h"
#include "base/serialization.h"

namespace dfamin {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SymbolOrigin, is_whole_input, is_of_current_client,
                                                may_be_refused)

void validate_job_symbols(const JobSymbols& symbols) {
  constexpr std::size_t kHashLength = 64;
  if (symbols.hash.size() != kHashLength ||
      symbols.hash.find_first_not_of("0123456789abcdef") != std::string::npos)
    throw InvalidInputError(fmt::format("hash: expected {} lower-case hexadecimal digits", kHashLength));
  if (decode_base64(symbols.content).empty()) throw InvalidInputError("the symbol names are not Base64");
}

SegmentRef write_symbol_segment(SegmentStore& store, const JobSymbols& symbols) {
  return store.put_segment(Bytes(view_as_bytes(symbols.content)), Retention::kResult).get();
}

Operation make_symbol_content_update(const JobKeys& keys, const std::string& hash,
                                     const SegmentRef& segment) {
  return make_put(keys.symbol_content_prefix + hash, encode_record({{"segment", segment}}));
}

Operation make_symbol_hash_update(const JobKeys& keys, const std::string& hash, const SymbolOrigin& origin) {
  nlohmann::json fields = origin;
  fields["hash"] = hash;
  return make_put(keys.symbol_hash, encode_record(fields));
}

std::string decode_symbol_hash(const KeyValue& entry) { return decode_record(entry.value).at("hash"); }

SymbolOrigin read_symbol_origin(EtcdClient& etcd, const Job& job) {
  const std::optional<KeyValue> entry = etcd.get_key(JobKeys(job.name).symbol_hash);
  return entry ? decode_record(entry->value).get<SymbolOrigin>() : SymbolOrigin{.is_whole_input = false};
}

bool has_stored_symbols(EtcdClient& etcd, const Job& job, const std::string& hash) {
  return etcd.get_key(JobKeys(job.name).symbol_content_prefix + hash).has_value();
}

void require_stored_symbols(EtcdClient& etcd, const Job& job, const std::string& hash) {
  if (has_stored_symbols(etcd, job, hash)) return;
  read_job(etcd, job.name, job.id);
  throw InvalidInputError(
      fmt::format("job {} has no symbol names with the symbol_hash {:.64}", job.name, hash));
}

JobSymbols read_job_symbols(EtcdClient& etcd, SegmentStore& store, const Job& job) {
  if (job.symbol_hash.empty()) return {};
  const std::optional<KeyValue> entry =
      etcd.get_key(JobKeys(job.name).symbol_content_prefix + job.symbol_hash);
  if (!entry) {
    read_job(etcd, job.name, job.id);
    throw UnavailableError(fmt::format("an etcd member lacks the symbol names of job {}", job.name));
  }
  const nlohmann::json fields = decode_record(entry->value);
  if (!fields.contains("segment")) return fields;
  require_not_abandoned(job);
  const auto segment = fields.at("segment").get<SegmentRef>();
  const SegmentRange range{segment, 0, segment.size};
  return {job.symbol_hash, std::string(view_as_text(store.read_ranges({&range, 1}).at(0).bytes))};
}

SegmentRef read_symbol_segment(EtcdClient& etcd, const std::string& name) {
  const std::optional<KeyValue> hash = etcd.get_key(JobKeys(name).symbol_hash);
  return read_symbol_segment(etcd, name, hash ? decode_symbol_hash(*hash) : "");
}

SegmentRef read_symbol_segment(EtcdClient& etcd, const std::string& name, const std::string& hash) {
  const auto content = hash.empty() ? std::nullopt : etcd.get_key(JobKeys(name).symbol_content_prefix + hash);
  return content ? decode_record(content->value).value("segment", SegmentRef()) : SegmentRef();
}

}  // namespace dfamin
