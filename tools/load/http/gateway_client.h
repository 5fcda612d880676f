#pragma once

#include "tools/load/http/transfer.h"

namespace stripecast {

// The requests of one loader to its gateways, as in web/loader/gateway_client.ts. Without a playback, its servers hold
// static files.
class GatewayClient {
 public:
  GatewayClient(FetchContext context, bool has_playback, Duration silence_timeout)
      : context_(context), has_playback_(has_playback), silence_timeout_(silence_timeout) {}

  [[nodiscard]] const FetchContext& context() const { return context_; }
  [[nodiscard]] DownlinkEstimate& downlink() { return downlink_; }
  [[nodiscard]] bool has_playback() const { return has_playback_; }
  [[nodiscard]] bool MayUseNodes() const { return !is_converted_; }

  // Returns a transfer of `file` from the gateways. It refers to this object.
  TransferRequest PlanTransfer(const FileRequest& file);
  void ConvertPlayback() { is_converted_ = true; }

 private:
  FetchContext context_;
  bool has_playback_;
  Duration silence_timeout_;
  DownlinkEstimate downlink_;
  bool is_converted_ = false;
};

}  // namespace stripecast
