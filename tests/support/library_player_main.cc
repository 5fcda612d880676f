// Usage: library_player HEADEND_URL viewer|session. Reads one command per line, and prints one JSON event per line.
#include <iostream>
#include <sstream>
#include <thread>

#include "client/api/headend_client.h"
#include "client/api/stream_api.h"
#include "client/viewer/viewer.h"
#include "io/system_runtime.h"

namespace stripecast {
namespace {

void PrintEvent(const std::string& name, Json event = Json::object()) {
  event["event"] = name;
  std::cout << event.dump() << std::endl;
}

struct Player final : ViewerObserver {
  Player(Runtime runtime, const std::string& url, bool uses_session)
      : runtime(runtime),
        headends(HeadendClient::Create(runtime, {url}, std::getenv("STRIPECAST_TOKEN"))),
        uses_session(uses_session) {}

  void HandleAdmission(const AdmissionResult& result, bool starts) {
    if (!result) return PrintEvent("refused", {{"message", result.error().message}});
    grant = *result;
    PrintEvent("admitted", {{"stream_id", FormatId(grant.stream_id)}, {"start_s", ToSeconds(grant.start_time)}});
    if (starts) StartStream();
  }

  void StartStream() {
    const GrantRenewer renewer = StreamApi(*headends).CreateGrantRenewer();
    if (uses_session)
      session = StreamSession::Open(runtime, grant, renewer, {}, *this);
    else
      viewer = Viewer::Start(runtime, grant, renewer, {}, *this);
  }

  void RunCommand(const std::string& command, std::istream& words) {
    double number = 0;
    std::string text;
    if (command == "admit" || command == "play") {  // TITLE ACCOUNT MAX_STREAMS START_S
      AdmissionRequest request;
      words >> request.title >> request.account >> request.max_streams >> number;
      request.start_time = FromSeconds(number);
      StreamApi(*headends).AdmitStream(request,
                                       [=, this](const auto& result) { HandleAdmission(result, command == "play"); });
    } else if (command == "resume") {
      words >> text;
      StreamApi(*headends).ResumeStream(*ParseId<StreamId>(text),
                                        [this](const auto& result) { HandleAdmission(result, true); });
    } else if (command == "start") {
      StartStream();
    } else if (command == "close") {
      uses_session ? session->Close() : viewer->Close();
    } else if (command == "destroy") {
      viewer.reset();
      session.reset();
    } else if (command == "pause") {
      viewer->Pause();
    } else if (command == "unpause") {
      viewer->Unpause();
    } else if (command == "seek") {  // Seconds for a Viewer, a unit for a StreamSession.
      words >> number;
      uses_session ? session->Seek(static_cast<UnitIndex>(number), true) : viewer->Seek(FromSeconds(number));
    } else if (command == "playback") {
      words >> number >> text;
      session->SetPlayback(FromSeconds(number), text == "playing"  ? PlaybackState::kPlaying
                                                : text == "paused" ? PlaybackState::kPaused
                                                                   : PlaybackState::kStalled);
    } else if (command == "position") {
      words >> number >> text;
      session->SetPosition(static_cast<UnitIndex>(number), text == "durable");
    }
  }

  void OnOpened() override { PrintEvent("opened"); }
  void OnUnitReceived(const ReceivedUnit& unit) override {
    PrintEvent("received", {{"index", unit.index}, {"length", unit.data.size()}, {"checksum", unit.checksum}});
  }
  void OnUnitPlaying(const ReceivedUnit& unit) override {
    PrintEvent("unit", {{"index", unit.index}, {"checksum", unit.checksum}});
  }
  void OnReadyToPlay() override { PrintEvent("ready"); }
  void OnPositionDurable() override { PrintEvent("durable"); }
  void OnUnitHedged(UnitIndex unit, SlotIndex slot) override {
    PrintEvent("hedged", {{"index", unit}, {"slot", slot}});
  }
  void OnSlotExcluded(SlotIndex slot, std::string_view reason) override {
    PrintEvent("excluded", {{"slot", slot}, {"reason", reason}});
  }
  void OnStall(UnitIndex unit) override { PrintEvent("stall", {{"index", unit}}); }
  void OnEnded() override { PrintEvent("ended"); }
  void OnError(const Error& error) override { PrintEvent("error", {{"message", error.message}}); }

  Runtime runtime;
  std::unique_ptr<HeadendClient> headends;
  bool uses_session;
  StreamGrant grant;
  std::unique_ptr<Viewer> viewer;
  std::unique_ptr<StreamSession> session;
};

}  // namespace
}  // namespace stripecast

int main(int /*argc*/, char** argv) {
  using namespace stripecast;  // NOLINT(google-build-using-namespace)
  const auto system = SystemRuntime::Create(TlsOptions());
  Player player((*system)->GetRuntime(), argv[1], argv[2] == std::string("session"));
  std::thread([&] {
    for (std::string line; std::getline(std::cin, line);) {
      player.runtime.loop.Post([&player, line] {
        std::istringstream words(line);
        for (std::string command; words >> command;) player.RunCommand(command, words);
      });
    }
    _exit(0);
  }).detach();
  (*system)->Run();
}
