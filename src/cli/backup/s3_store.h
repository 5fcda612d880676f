#pragma once

#include "cli/backup/backup_store.h"
#include "cli/backup/s3_access.h"

namespace stripecast {

// The bucket must exist. A writer holds two parts of its object in memory: 16 MiB, or 1/4,000 of one over 64 GiB.
std::shared_ptr<BackupStore> OpenS3Store(const S3Location& location, const S3Options& options);

}  // namespace stripecast
