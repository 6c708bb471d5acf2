#pragma once

#include "client/upload.h"

namespace dfamin {

/// As upload_parts, for `shards` from open_shards. `observe` receives counts of records.
UploadSummary upload_shards(ApiClient& client, const std::string& name, std::span<const ShardFile> shards,
                            const UploadOptions& options, const TransferObserver& observe);

}  // namespace dfamin
