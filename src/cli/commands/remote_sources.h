#pragma once

#include <map>

#include "ingest/remote/transfer_client.h"
#include "media/demux/input_file.h"

namespace stripecast {

// The arguments of `ingest` that are http://, https:// or s3:// URLs.
class RemoteSources {
 public:
  // Replaces each URL in `paths` by the path of a VirtualFile, which has neither its query nor its password. A file
  // that cannot be opened fails when it is read, as a local one does. See LoadS3Options for `s3_config_path`.
  void OpenUrls(std::vector<std::string>& paths, const std::string& s3_config_path, const AllowedHosts& allowed_hosts);
  // Frees the caches of the remote ones among `files`. Returns the cause if a read of one has failed, since a demuxer
  // takes that for corrupt media.
  Result<> CloseFiles(std::span<const std::filesystem::path> files);
  // Returns whether a server has stayed unreachable or overloaded through all attempts of a request.
  [[nodiscard]] bool HasFailedTemporarily() const;

 private:
  std::map<bool, std::shared_ptr<TransferClient>> clients_;    // By whether they are for S3.
  std::map<std::string, std::shared_ptr<VirtualFile>> files_;  // By path.
};

}  // namespace stripecast
