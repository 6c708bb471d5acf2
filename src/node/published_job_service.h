#pragma once

#include <memory>

#include "api/job_service.h"
#include "job/publication/publication_client.h"

namespace dfamin {

/// Returns a service that withholds each answer of `service` about a job, refusals included, until a majority
/// of the members has synced what it says. Only the transfers of segments do not wait. `publications` must
/// outlive the result.
std::unique_ptr<JobService> create_published_job_service(std::unique_ptr<JobService> service,
                                                         const NodeContext& node,
                                                         PublicationClient& publications);

}  // namespace dfamin
