// Admits streams at a fixed rate, whatever the latency, and then resumes some of them at once. For each request it
// prints "admit" or "resume", and the seconds to its response from its due time and from that of the first request. It
// exits with 1 at the first failure.

#include <CLI/CLI.hpp>

#include "base/exceptions.h"
#include "client/api/headend_client.h"
#include "client/api/stream_api.h"
#include "io/system_runtime.h"

namespace stripecast {
namespace {

struct ClientOptions {
  std::string url;
  std::string token;
  uint64_t title_count = 0;
  size_t stream_count = 0;
  size_t resume_count = 0;
  double rate = 0;
  bool has_accounts = true;
  uint32_t max_streams = 0;
};

class AdmissionClient {
 public:
  explicit AdmissionClient(ClientOptions options) : options_(std::move(options)) {}

  // Returns false if a request has failed.
  bool RunRequests() {
    admission_timer_->StartAfter(0s);
    system_->Run();
    return !has_failed_;
  }

 private:
  void SendDueAdmissions() {
    for (; sent_count_ < options_.stream_count; ++sent_count_) {
      const TimePoint due_time = start_time_ + FromSeconds(static_cast<double>(sent_count_) / options_.rate);
      if (due_time > loop_.Now()) return admission_timer_->StartAt(due_time);
      api_.AdmitStream({.title = fmt::format("title-{}", loop_.GenerateRandom() % options_.title_count),
                        .account = options_.has_accounts ? fmt::format("account-{}", loop_.GenerateRandom()) : "",
                        .max_streams = options_.max_streams},
                       std::bind_front(&AdmissionClient::RecordResponse, this, "admit", due_time));
    }
  }

  void RecordResponse(const char* kind, TimePoint due_time, const AdmissionResult& admission) {
    if (!admission) {
      if (!std::exchange(has_failed_, true)) fmt::print(stderr, "{} failed: {}\n", kind, admission.error().message);
      return system_->Stop();
    }
    fmt::print("{} {} {}\n", kind, ToSeconds(loop_.Now() - due_time), ToSeconds(loop_.Now() - start_time_));
    stream_ids_.push_back(admission->stream_id);
    if (stream_ids_.size() == options_.stream_count + options_.resume_count) return system_->Stop();
    if (stream_ids_.size() != options_.stream_count) return;
    const TimePoint now = loop_.Now();
    for (size_t index = 0; index < options_.resume_count; ++index) {
      api_.ResumeStream(stream_ids_.at(index), std::bind_front(&AdmissionClient::RecordResponse, this, "resume", now));
    }
  }

  ClientOptions options_;
  std::unique_ptr<SystemRuntime> system_ = GetValueOrThrow(SystemRuntime::Create({}));
  EventLoop& loop_ = system_->GetRuntime().loop;
  std::unique_ptr<HeadendClient> client_ = HeadendClient::Create(system_->GetRuntime(), {options_.url}, options_.token);
  StreamApi api_{*client_};
  std::unique_ptr<Timer> admission_timer_ = loop_.CreateTimer([this] { SendDueAdmissions(); });
  TimePoint start_time_ = loop_.Now();
  size_t sent_count_ = 0;
  bool has_failed_ = false;
  std::vector<StreamId> stream_ids_;  // One for each response.
};

int RunClient(int argc, char** argv) {
  ClientOptions options;
  CLI::App app("Sends the requests of the admission benchmark.");
  app.add_option("--url", options.url)->required();
  app.add_option("--token", options.token)->required();
  app.add_option("--titles", options.title_count)->required()->check(CLI::PositiveNumber);
  app.add_option("--streams", options.stream_count)->required()->check(CLI::PositiveNumber);
  app.add_option("--resumes", options.resume_count)->required();
  app.add_option("--rate", options.rate, "Admissions each second")->required()->check(CLI::PositiveNumber);
  app.add_option("--accounts", options.has_accounts, "Whether each stream has its own account");
  app.add_option("--max-streams", options.max_streams);
  CLI11_PARSE(app, argc, argv);
  return AdmissionClient(options).RunRequests() ? 0 : 1;
}

}  // namespace
}  // namespace stripecast

int main(int argc, char** argv) { return stripecast::RunClient(argc, argv); }
