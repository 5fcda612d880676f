#pragma once

#include <string>

#include "client/viewer/stream_grant.h"
#include "protocol/api_error.h"
#include "protocol/stream_api.pb.h"

namespace stripecast {

class HeadendClient;

struct AdmissionRequest {
  std::string title;
  uint32_t rendition = 0;
  uint64_t title_version = 0;  // If not 0, the admission fails with kNotFound unless this is the current version.
  Duration start_time{};
  std::string account;
  // A repeated key returns the same stream at its stored position, with no second reservation and no eviction.
  std::string idempotency_key;
  bool has_prefix_xor = true;
};

struct Admission : StreamGrant {
  double bits_per_second = 0;  // The rendition's mean bitrate.
  uint32_t rendition_count = 0;
};

// kResourceExhausted is a refusal, which carries a retry delay: no replica has capacity.
using AdmissionResult = std::expected<Admission, ApiError>;

// The HTTP API for streams, which needs the backend role. It has no state, so a temporary object may start a call.
class StreamApi {
 public:
  explicit StreamApi(HeadendClient& client) : client_(client) {}

  // The start position is on a quorum's disks before `done` runs.
  void AdmitStream(const AdmissionRequest& request, Callback<AdmissionResult> done);
  // Continues at the stored position and evicts the previous viewer. It is never refused while the stream has its
  // reservation. Fails with kNotFound for an unknown stream or a deleted title, and kPermissionDenied after revocation.
  void ResumeStream(StreamId id, Callback<AdmissionResult> done);
  void LookUpStream(StreamId id, Completion<proto::StreamInfo> done);
  // Evicts the viewer and rejects all later resumes.
  void RevokeStream(StreamId id, Completion<> done);

  // The client must outlive the result.
  [[nodiscard]] GrantRenewer CreateGrantRenewer() const;

 private:
  HeadendClient& client_;
};

}  // namespace stripecast
