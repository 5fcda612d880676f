#pragma once

#include "client/api/headend_client.h"
#include "protocol/proto_json.h"

namespace stripecast {

// Completes with the response body parsed as the message `Response`. With void, the body is ignored.
template <typename Response>
void CallApi(HeadendClient& client, ApiRequest request, Completion<Response> done) {
  client.Call(std::move(request), [done = std::move(done)](const ApiResult& body) mutable {
    if (!body) return done(std::unexpected<Error>(body.error()));
    if constexpr (std::is_void_v<Response>) {
      done({});
    } else {
      Response response;
      if (const auto parsed = ParseMessageFromJson(*body, response, UnknownKeys::kIgnore); !parsed)
        return done(ForwardError(parsed));
      done(std::move(response));
    }
  });
}

}  // namespace stripecast
