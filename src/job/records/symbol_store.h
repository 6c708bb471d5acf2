// The symbol names of jobs in etcd. JobService has the contracts.
#pragma once

#include "job/records/job_record.h"

namespace dfamin {

void write_job_symbols(EtcdClient& etcd, const std::string& name, JobId job_id, const JobSymbols& symbols);
JobSymbols read_job_symbols(EtcdClient& etcd, const std::string& name, JobId job_id);

/// Makes `transaction` give `job`, which has no names, those with `hash`. It fails if `job` has got names
/// since. Throws InvalidInputError unless they were written.
void add_symbol_assignment(EtcdClient& etcd, const Job& job, const std::string& hash,
                           Transaction& transaction);

}  // namespace dfamin
