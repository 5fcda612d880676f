#pragma once

#include "tools/load/http/playback_opener.h"
#include "tools/load/http/transfer.h"

namespace stripecast {

// A playback that the loader has opened.
struct LoaderPlayback {
  std::string open_target;  // "/links/TOKEN/playbacks".
  std::string stream_id;
  std::string directory;  // "/playbacks/TOKEN/".
};

// The requests of one loader to its gateways, as in web/loader/gateway_client.ts. Without a playback, its servers hold
// static files.
class GatewayClient {
 public:
  GatewayClient(FetchContext context, std::optional<LoaderPlayback> playback, Duration silence_timeout)
      : context_(context), playback_(std::move(playback)), silence_timeout_(silence_timeout) {}

  [[nodiscard]] const FetchContext& context() const { return context_; }
  [[nodiscard]] DownlinkEstimate& downlink() { return downlink_; }
  [[nodiscard]] bool has_playback() const { return playback_.has_value(); }
  [[nodiscard]] bool MayUseNodes() const { return delivery_ != Delivery::kGateway; }

  // Returns a transfer of `file` from the gateways. It refers to this object.
  TransferRequest PlanTransfer(const FileRequest& file);
  void ConvertPlayback();

 private:
  enum class Delivery : uint8_t { kDirect, kConverting, kGateway };

  bool IsFinalError(unsigned status, bool is_directory_current);
  void HandleConversion(const Result<HttpResponse>& response);

  FetchContext context_;
  std::optional<LoaderPlayback> playback_;
  Duration silence_timeout_;
  DownlinkEstimate downlink_;
  Delivery delivery_ = Delivery::kDirect;
  std::string converted_directory_;
  TimePoint conversion_time_ = TimePoint::min();
  std::optional<PlaybackOpener> opener_;
};

}  // namespace stripecast
