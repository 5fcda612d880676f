#include <prometheus/text_serializer.h>

#include "io/http/http.h"

namespace stripecast {
namespace {

HttpResponse MakePlainTextResponse(unsigned status, std::string_view text) {
  return {status, {{"content-type", "text/plain; version=0.0.4; charset=utf-8"}}, Buffer::CopyFrom(AsBytes(text))};
}

}  // namespace

void AddMetricsRoute(HttpServer& server, Runtime runtime) {
  server.AddRoute("GET", "/metrics", [runtime](const HttpRequest&, HttpResponder respond) {
    respond(MakePlainTextResponse(200, prometheus::TextSerializer().Serialize(runtime.metrics.Collect())));
  });
}

void AddHealthRoute(HttpServer& server, Runtime runtime, std::function<bool()> is_ready) {
  server.AddRoute(
      "GET", "/healthz", [runtime, is_ready = std::move(is_ready)](const HttpRequest&, HttpResponder respond) {
        if (runtime.transport.HasExpiredCertificate())
          return respond(MakePlainTextResponse(503, "the TLS certificate has expired\n"));
        respond(is_ready() ? MakePlainTextResponse(200, "ok\n") : MakePlainTextResponse(503, "not ready\n"));
      });
}

}  // namespace stripecast
