#include "tools/load/http/gateway_client.h"

namespace stripecast {

constexpr uint32_t kMaxLastReportAttemptCount = 6;

TransferRequest GatewayClient::PlanTransfer(const FileRequest& file) {
  const auto list_sources = [this, location = file.location] {
    std::vector<Source> sources;
    for (ServerHandle& server : context_.servers.ListServers(location)) sources.push_back({std::move(server)});
    return sources;
  };
  const auto create_request = [=, this](const Source& /*source*/) {
    return file.CreateHttpRequest(is_converted_ ? file.target + "?delivery=gateway" : file.target);
  };
  const auto handle_response = [this](const Source& /*source*/, const HttpResponse& response) {
    const unsigned status = response.status;
    // A static store answers 500 for a failure of its own storage.
    return status < (has_playback() ? 501 : 500) && status != 408 && status != 409 && status != 429;
  };
  return {.goal = {.downlink_bytes_per_second = downlink_.GetBytesPerSecond(), .silence_timeout = silence_timeout_},
          .list_sources = list_sources,
          .create_request = create_request,
          .handle_response = handle_response,
          .on_suspected = [this](const Source& source) { context_.servers.AvoidServer(source.server); },
          .is_resumable = file.IsSegment(),
          .max_attempt_count = file.kind == FileRequest::Kind::kLastReport ? kMaxLastReportAttemptCount : UINT32_MAX,
          .unit = file.location.unit};
}

}  // namespace stripecast
