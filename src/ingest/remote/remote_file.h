#pragma once

#include "ingest/remote/transfer_client.h"
#include "media/demux/input_file.h"

namespace stripecast {

// Returns the file at `url`, which is read by range, with read-ahead and a cache of 32 MiB. Its status is an error if
// it is missing or its server ignores ranges. A read fails if the file has changed since this call. If the server sends
// no validator, a change may show only in CheckReads.
std::shared_ptr<VirtualFile> OpenRemoteFile(std::shared_ptr<TransferClient> client, std::string url);

}  // namespace stripecast
