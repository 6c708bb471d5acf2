#include "job/records/symbol_store.h"

#include <fmt/core.h>

#include "base/base64.h"
#include "job/records/job_table.h"

namespace dfamin {

void write_job_symbols(EtcdClient& etcd, const std::string& name, JobId job_id, const JobSymbols& symbols) {
  constexpr std::size_t kHashLength = 64;
  if (symbols.hash.size() != kHashLength ||
      symbols.hash.find_first_not_of("0123456789abcdef") != std::string::npos)
    throw InvalidInputError(fmt::format("hash: expected {} lower-case hexadecimal digits", kHashLength));
  if (decode_base64(symbols.content).empty()) throw InvalidInputError("the symbol names are not Base64");
  const JobKeys keys(name);
  const std::string key = keys.symbol_content_prefix + symbols.hash;
  etcd.commit_transaction(
      {{keys.compare_exists(read_job(etcd, name, job_id)), compare_create_revision(key, 0)},
       {make_put(key, encode_record(symbols))}});
}

JobSymbols read_job_symbols(EtcdClient& etcd, const std::string& name, JobId job_id) {
  const Job job = read_job(etcd, name, job_id);
  if (job.symbol_hash.empty()) return {};
  if (const auto entry = etcd.get_key(JobKeys(name).symbol_content_prefix + job.symbol_hash))
    return decode_record(entry->value);
  read_job(etcd, name, job.id);
  throw UnavailableError(fmt::format("an etcd member lacks the symbol names of job {}", name));
}

void add_symbol_assignment(EtcdClient& etcd, const Job& job, const std::string& hash,
                           Transaction& transaction) {
  const JobKeys keys(job.name);
  if (!etcd.get_key(keys.symbol_content_prefix + hash)) {
    read_job(etcd, job.name, job.id);
    throw InvalidInputError(
        fmt::format("job {} has no symbol names with the symbol_hash {:.64}", job.name, hash));
  }
  transaction.conditions.push_back(compare_create_revision(keys.symbol_hash, 0));
  transaction.on_success.push_back(make_put(keys.symbol_hash, encode_record({{"hash", hash}})));
}

}  // namespace dfamin
