#include "tools/load/http/gateway_client.h"

#include "tools/load/http/playlist_reader.h"

namespace stripecast {

constexpr Duration kConversionInterval = 10s;
constexpr uint32_t kMaxLastReportAttemptCount = 6;

TransferRequest GatewayClient::PlanTransfer(const FileRequest& file) {
  const auto list_sources = [this, location = file.location] {
    std::vector<Source> sources;
    for (ServerHandle& server : context_.servers.ListServers(location)) sources.push_back({std::move(server)});
    return sources;
  };
  // By gateway: whether its latest attempt has the playback's directory from before the conversion.
  const auto is_unconverted = std::make_shared<std::map<const HttpServerAddress*, bool>>();
  const auto create_request = [=, this](const Source& source) {
    (*is_unconverted)[source.server.get()] = MayUseNodes();
    return file.CreateHttpRequest(
        MayUseNodes() ? file.target : converted_directory_ + file.target.substr(playback_->directory.size()));
  };
  const auto handle_response = [=, this](const Source& source, const HttpResponse& response) {
    return IsFinalError(response.status, (*is_unconverted)[source.server.get()] == MayUseNodes());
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

bool GatewayClient::IsFinalError(unsigned status, bool is_directory_current) {
  if (status == 403 && delivery_ == Delivery::kConverting) ConvertPlayback();
  if (status == 403) return delivery_ != Delivery::kConverting && is_directory_current;
  // A static store answers 500 for a failure of its own storage.
  return status < (has_playback() ? 501 : 500) && status != 408 && status != 409 && status != 429;
}

void GatewayClient::ConvertPlayback() {
  if (!MayUseNodes() || context_.pool.loop().Now() < conversion_time_) return;
  delivery_ = Delivery::kConverting;
  conversion_time_ = TimePoint::max();
  const Json body = {{"stream_id", playback_->stream_id}, {"delivery", "gateway"}};
  opener_.emplace(context_, HttpRequest{.method = "POST", .target = playback_->open_target, .body = body.dump()},
                  std::bind_front(&GatewayClient::HandleConversion, this));
}

void GatewayClient::HandleConversion(const Result<HttpResponse>& response) {
  conversion_time_ = context_.pool.loop().Now() + (response ? kConversionInterval : 0s);
  if (!response) return;
  const ApiResult answer = DecodeApiResult(*response);
  converted_directory_ = answer ? ResolveTarget(playback_->open_target, answer->value("url", "")).value_or("") : "";
  if (!converted_directory_.empty()) {
    delivery_ = Delivery::kGateway;
  } else if (answer || response->status < 500 || answer.error().code == ErrorCode::kResourceExhausted) {
    delivery_ = Delivery::kDirect;
  }
}

}  // namespace stripecast
