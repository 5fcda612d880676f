// Plays a title to standard output with the viewer library:
//
//   STRIPECAST_TOKEN=$(stripecast token backend) play_title HEADEND_URL TITLE > title.mp4
//
// A product keeps the token in its backend, which admits the viewer and gives the device only the grant.

#include <cstdlib>
#include <iostream>

#include "client/api/headend_client.h"
#include "client/api/stream_api.h"
#include "client/viewer/viewer.h"
#include "io/system_runtime.h"

namespace {

class Player final : public stripecast::ViewerObserver {
 public:
  Player(stripecast::SystemRuntime& system, const std::string& headend_url, const std::string& token)
      : system_(system), headends_(stripecast::HeadendClient::Create(system.GetRuntime(), {headend_url}, token)) {}

  // Returns the exit status.
  int PlayTitle(const std::string& title) {
    stripecast::StreamApi streams(*headends_);
    streams.AdmitStream({.title = title}, [&](const stripecast::AdmissionResult& grant) {
      if (!grant) return OnError(grant.error());
      viewer_ = stripecast::Viewer::Start(system_.GetRuntime(), *grant, streams.CreateGrantRenewer(), {}, *this);
    });
    system_.Run();
    return exit_status_;
  }

 private:
  // Handlers run on the event loop. A decoder that can block belongs on another thread.
  void OnUnitPlaying(const stripecast::ReceivedUnit& unit) override {
    std::cout << stripecast::AsText(unit.data.span());
  }
  void OnStall(stripecast::UnitIndex unit) override { std::cerr << "stalled before unit " << unit << "\n"; }
  void OnEnded() override { system_.Stop(); }

  void OnError(const stripecast::Error& error) override {
    std::cerr << error.message << "\n";
    exit_status_ = EXIT_FAILURE;
    system_.Stop();
  }

  stripecast::SystemRuntime& system_;
  std::unique_ptr<stripecast::HeadendClient> headends_;
  std::unique_ptr<stripecast::Viewer> viewer_;
  int exit_status_ = EXIT_SUCCESS;
};

}  // namespace

int main(int argc, char** argv) {
  const char* token = std::getenv("STRIPECAST_TOKEN");
  if (argc != 3 || token == nullptr) {
    std::cerr << "usage: STRIPECAST_TOKEN=... play_title HEADEND_URL TITLE\n";
    return EXIT_FAILURE;
  }
  const auto system = stripecast::SystemRuntime::Create(stripecast::TlsOptions());
  if (!system) {
    std::cerr << system.error().message << "\n";
    return EXIT_FAILURE;
  }
  return Player(**system, argv[1], token).PlayTitle(argv[2]);
}
