#pragma once

#include <nlohmann/json.hpp>

#include "io/http/http.h"
#include "metadata/etcd_store.h"

namespace stripecast {

struct EtcdRequest {
  std::string path;
  nlohmann::json body;
  bool is_read_only = false;  // Other requests are sent again only if they are known not to have been applied.
};

// Sends requests to one etcd member at a time, and authenticates when needed. Destruction drops pending completions.
class EtcdSession {
 public:
  EtcdSession(Runtime runtime, EtcdOptions options, std::string key_prefix)
      : http_(HttpClient::Create(runtime)), options_(std::move(options)), key_prefix_(std::move(key_prefix)) {}

  // Fails with kFailedPrecondition for a compacted or future revision, and otherwise with kUnavailable.
  void Call(EtcdRequest request, Completion<nlohmann::json> done) {
    StartAttempt({std::move(request), std::move(done)});
  }

 private:
  struct PendingCall {
    EtcdRequest request;
    Completion<nlohmann::json> done;
    size_t failure_count = 0;
  };

  void UpdateDefaultPasswords();
  void StartAttempt(PendingCall call);
  void FailAttempt(PendingCall call, const Error& error, bool may_retry);
  void Authenticate(bool may_enable_authentication) { AuthenticateWith(0, may_enable_authentication); }
  // Tries `password_index` and the later ones of the current, previous and next passwords.
  void AuthenticateWith(size_t password_index, bool may_enable_authentication);
  void ChangePassword();
  void FinishAuthentication(Error error);
  void EnableAuthenticationUnlessShared();
  void EnableAuthentication();
  // Runs `next` also after a failure.
  void SendEnablingStep(const EtcdRequest& request, Callback<> next);
  void SendRequest(const EtcdRequest& request, Completion<nlohmann::json> done);

  std::unique_ptr<HttpClient> http_;
  EtcdOptions options_;
  std::string key_prefix_;
  size_t endpoint_index_ = 0;
  EtcdPasswords passwords_{.current = options_.password};
  std::string token_;
  std::string enabling_failure_;  // Of the first step of EnableAuthentication that failed.
  std::vector<PendingCall> unauthenticated_calls_;
};

}  // namespace stripecast
