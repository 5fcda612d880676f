#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

#include "auth/url_claims.pb.h"
#include "client/viewer/stream_grant.h"
#include "protocol/api_error.h"
#include "protocol/position.pb.h"
#include "protocol/stream_api.pb.h"

namespace stripecast {

class HeadendClient;

// See proto::AdmitRequest.
struct Adaptivity {
  bool is_adaptive = false;
  bool has_separate_audio = false;
  bool needs_any_two_renditions = false;
  bool is_direct = false;    // Requests the delivery DIRECT. The grant's ticket states whether it has that.
  bool is_cdn = false;       // Requests the delivery CDN instead.
  bool is_download = false;  // Requests the delivery DOWNLOAD instead.
  std::optional<uint32_t> max_rendition;  // See proto::ResumeRequest.
  std::string audio;                      // For a viewer that is not adaptive.
  bool allows_stale_position = false;     // See proto::ResumeRequest.
};

struct AdmissionRequest {
  std::string title;
  uint32_t rendition = 0;
  uint64_t title_version = 0;  // If not 0, the admission fails with kNotFound unless this is the current version.
  Duration start_time{};
  std::string account;
  // A repeated key returns the same stream at its stored position, with no second reservation and no eviction.
  std::string idempotency_key;
  bool has_prefix_xor = true;
  Adaptivity adaptivity;
  uint64_t link_id = 0;
  uint32_t max_streams = 0;
  uint32_t max_link_streams = 0;
  int64_t link_signed_unix_ms = 0;
  int64_t end_unix_s = 0;
  uint32_t max_height = 0;
  bool has_start_position = false;
  std::function<bool()> is_aborted;  // See ApiRequest.
};

// Returns AdmissionRequest::link_signed_unix_ms for `link`. The links of 0.1.0 have no time.
inline int64_t GetSigningTime(const proto::LinkClaims& link) { return std::max<int64_t>(link.signed_unix_ms(), 1); }

// See docs/openapi.yaml, POST /v1/streams/{stream_id}/renew.
struct TakeoverOptions {
  bool is_stopping = false;
  bool needs_new_replicas = false;
  std::optional<uint64_t> report_sequence;
  int64_t link_signed_unix_ms = 0;
  std::function<bool()> is_aborted;  // See ApiRequest.
};

// For the playback of a signed URL; see TakeoverOptions.
struct RenewalOptions {
  bool may_restart = false;  // Otherwise it fails with kSupersededRequest for a stopped stream.
  bool is_stopping = false;
  std::optional<uint64_t> report_sequence;
  int64_t link_signed_unix_ms = 0;
  std::function<bool()> is_aborted;
  std::optional<ViewerPosition> position;
  bool has_no_reports = false;  // The player has sent this caller none.
  uint64_t link_id = 0;
  uint32_t max_link_streams = 0;  // If not 0, it fails with kResourceExhausted if the link has that many other streams.
};

struct Admission : StreamGrant {
  double bits_per_second = 0;  // The rendition's mean bitrate.
  uint32_t rendition_count = 0;
  std::vector<proto::RenditionGrant> renditions;  // See proto::GrantInfo.
  bool is_paused = false;
  bool has_player_report = false;
  proto::DownloadState download_state = proto::DOWNLOAD_STATE_NONE;
  uint64_t admission_id = 0;
  std::vector<proto::TrackGrant> tracks;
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
  void ResumeStream(StreamId id, Callback<AdmissionResult> done) { ResumeStreamAs(id, {}, std::move(done)); }
  void ResumeStreamAs(StreamId id, Adaptivity adaptivity, Callback<AdmissionResult> done);
  // Resumes for the holder of `link`, whose limit and revocation then apply to the stream. `viewer_epoch` is from a
  // lookup. For `is_aborted`, see ApiRequest.
  void ResumeStreamWithLink(StreamId id, uint64_t viewer_epoch, Adaptivity adaptivity, const proto::LinkClaims& link,
                            uint32_t max_link_streams, const std::function<bool()>& is_aborted,
                            Callback<AdmissionResult> done);
  // Continues the viewer that got a ticket of `resume_epoch`; fails with kPermissionDenied if another has resumed the
  // stream since. With `is_takeover`, the viewer's earlier tickets are fenced.
  void RenewStream(StreamId id, uint64_t resume_epoch, bool is_takeover, Callback<AdmissionResult> done);
  // As RenewStream without `is_takeover`, but fails with kSupersededRequest instead of restarting a stopped stream.
  void RenewActiveStream(StreamId id, uint64_t resume_epoch, Callback<AdmissionResult> done);
  // RenewStream or RenewActiveStream. It fences no ticket, so several gateways may serve the playback meanwhile.
  void RenewPlayback(StreamId id, uint64_t resume_epoch, RenewalOptions options, Callback<AdmissionResult> done);
  // RenewStream with `is_takeover`.
  void TakeOverStream(StreamId id, uint64_t resume_epoch, TakeoverOptions options, Callback<AdmissionResult> done);
  void LookUpStream(StreamId id, Completion<proto::StreamInfo> done);
  // With `allows_stale_position`, see proto::ResumeRequest.
  void LookUpForResume(StreamId id, bool allows_stale_position, Completion<proto::StreamInfo> done);
  // Evicts the viewer and rejects all later resumes.
  void RevokeStream(StreamId id, Completion<> done);
  // Fails with kPermissionDenied if `link` was revoked.
  void CheckLink(const proto::LinkClaims& link, Completion<> done);

  // The client must outlive the result.
  [[nodiscard]] GrantRenewer CreateGrantRenewer() const;

 private:
  HeadendClient& client_;
};

}  // namespace stripecast
