#include "tools/load/segment_store.h"

#include <atomic>
#include <ranges>
#include <thread>

#include "base/exceptions.h"
#include "io/http/http.h"
#include "tools/load/threads.h"

namespace stripecast {
namespace {

constexpr Duration kUploadTimeout = 60s;
constexpr Duration kUploadRetryDelay = 300ms;

void SendUntilAccepted(SystemRuntime& system, HttpClient& client, const std::string& server,
                       const HttpRequest& request) {
  const EventLoop& loop = system.GetRuntime().loop;
  Result<HttpResponse> response;
  for (const TimePoint deadline = loop.Now() + kUploadTimeout; loop.Now() < deadline;) {
    client.Send(server, request, kUploadTimeout, [&](Result<HttpResponse> result) {
      response = std::move(result);
      system.Stop();
    });
    system.Run();
    if (response && response->status < 300) return;
    std::this_thread::sleep_for(kUploadRetryDelay);
  }
  ThrowError("cannot upload {} to {}: {}", request.target, server, AsText(GetValueOrThrow(response).body.span()));
}

}  // namespace

std::vector<size_t> SegmentStore::ListServers(const GeneratedTitle& title, UnitIndex unit) const {
  const size_t count = servers.size();
  const size_t ordinal = (size_t{title.index} * title.unit_count) + unit;
  std::vector<size_t> indexes;
  for (size_t offset = 0; offset < count; ++offset) indexes.push_back((ordinal + offset) % count);
  // The second copies of one server's units are spread over all others, and so is its load after a failure.
  return has_two_copies ? std::vector{indexes[0], indexes[1 + (ordinal / count % (count - 1))]} : indexes;
}

std::string GetSegmentPath(const GeneratedTitle& title, UnitIndex unit) {
  return fmt::format("/video/{}-{}", title.index, unit);
}

void UploadSegments(const SegmentStore& store, const Library& library) {
  std::atomic<uint32_t> next_index = 0;
  RunOnThreads(store.servers.size(), [&] {
    const auto system = GetValueOrThrow(SystemRuntime::Create(store.tls));
    const auto client = HttpClient::Create(system->GetRuntime());
    for (uint32_t index = next_index++; index < library.title_count(); index = next_index++) {
      const GeneratedTitle title = library.GetTitle(index);
      for (UnitIndex unit = 0; unit < title.unit_count; ++unit) {
        const HttpRequest request = {.method = "PUT",
                                     .target = GetSegmentPath(title, unit),
                                     .body = std::string(AsText(title.GenerateUnit(unit).span()))};
        for (const size_t server : store.ListServers(title, unit) | std::views::take(store.has_two_copies ? 2 : 1)) {
          SendUntilAccepted(*system, *client, store.servers[server], request);
        }
      }
    }
  });
}

}  // namespace stripecast
