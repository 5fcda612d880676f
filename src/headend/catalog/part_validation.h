#pragma once

#include "base/result.h"
#include "protocol/catalog_api.pb.h"

namespace stripecast {

// Checks of the values that clients state about the parts of a title. Each fails with kInvalidArgument.

constexpr uint32_t kMaxRenditionCount = 16;

Result<> ValidateIngestRequest(const proto::BeginIngestRequest& request);
Result<> ValidatePublishRequest(const proto::PublishIngestRequest& request);
Result<> ValidateExports(const google::protobuf::RepeatedPtrField<proto::RenditionInfo>& exports);

}  // namespace stripecast
