#pragma once

#include "base/result.h"
#include "rpc/error.pb.h"

namespace stripecast {

inline void EncodeError(const Error& error, proto::ErrorInfo& info) {
  info.set_code(std::to_underlying(error.code));
  info.set_message(error.message);
  if (!error.refusal) return;
  info.mutable_refusal()->set_resource(std::to_underlying(error.refusal->resource));
  info.mutable_refusal()->set_retry_delay_ms(error.refusal->retry_delay / 1ms);
  info.mutable_refusal()->set_is_of_burst(error.refusal->is_of_burst);
}

inline Error DecodeError(const proto::ErrorInfo& info) {
  Error error{static_cast<ErrorCode>(info.code()), info.message()};
  if (info.has_refusal() && info.refusal().resource() < kResourceNames.size()) {
    error.refusal = {static_cast<Resource>(info.refusal().resource()), info.refusal().retry_delay_ms() * 1ms,
                     info.refusal().is_of_burst()};
  }
  return error;
}

}  // namespace stripecast
