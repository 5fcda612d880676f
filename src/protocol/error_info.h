#pragma once

#include "base/result.h"
#include "protocol/error.pb.h"

namespace stripecast {

inline void EncodeError(const Error& error, proto::ErrorInfo& info) {
  info.set_code(std::to_underlying(error.code));
  info.set_message(error.message);
}

inline Error DecodeError(const proto::ErrorInfo& info) { return {static_cast<ErrorCode>(info.code()), info.message()}; }

}  // namespace stripecast
