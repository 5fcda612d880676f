#include "metadata/etcd_session.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

namespace stripecast {
namespace {

using nlohmann::json;

constexpr Duration kReadTimeout = 2s;
constexpr Duration kWriteTimeout = 5s;
constexpr std::string_view kWrongPasswordMessage = "authentication failed";

// The body of an error is {"code": gRPC status, "message": text}.
Result<json> ParseResponse(const std::string& endpoint, const Result<HttpResponse>& response) {
  constexpr int kGrpcResourceExhausted = 8;
  constexpr int kGrpcOutOfRange = 11;
  constexpr int kGrpcUnauthenticated = 16;
  if (!response) return MakeError(ErrorCode::kUnavailable, "etcd at {}: {}", endpoint, response.error().message);
  json body = json::parse(AsText(response->body.span()), nullptr, /*allow_exceptions=*/false);
  if (response->status == 200 && body.is_object()) return body;
  if (AsText(response->body.span()).starts_with("CommonName of client")) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "etcd at {} has --client-cert-auth and refuses a client certificate with a common name; replace "
                     "tls.certificate_file with one from \"stripecast certificates issue\", which has none, or set "
                     "etcd.user to \"\" and run etcdctl auth disable",
                     endpoint);
  }
  if (!body.is_object() || !body["message"].is_string()) {
    return MakeError(ErrorCode::kUnavailable,
                     "{} is not an etcd v3 JSON API (HTTP status {}); check etcd.endpoints and enable-grpc-gateway",
                     endpoint, response->status);
  }
  const std::string message = body["message"];
  if (message.contains("user name is empty") || message.contains(kWrongPasswordMessage)) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "etcd at {}: {}; check etcd.user and etcd.password, which clusters that share an etcd must set",
                     endpoint, message);
  }
  if (body["code"] == kGrpcResourceExhausted) {
    const bool has_alarm = message.ends_with("database space exceeded");
    return MakeError(ErrorCode::kResourceExhausted, "etcd at {}: {}{}", endpoint, message,
                     has_alarm ? "; run etcdctl defrag on each member, then etcdctl alarm disarm" : "");
  }
  ErrorCode code = ErrorCode::kUnavailable;
  if (body["code"] == kGrpcOutOfRange || message.ends_with("authentication is not enabled")) {
    code = ErrorCode::kFailedPrecondition;
  } else if (body["code"] == kGrpcUnauthenticated) {
    code = ErrorCode::kUnauthenticated;
  }
  return MakeError(code, "etcd at {}: {}", endpoint, message);
}

}  // namespace

void EtcdSession::UpdateDefaultPasswords() {
  const EtcdPasswords last = std::exchange(passwords_, options_.get_default_passwords());
  if (passwords_.current != last.current) token_.clear();
}

void EtcdSession::StartAttempt(PendingCall call) {
  if (options_.get_default_passwords && unauthenticated_calls_.empty()) UpdateDefaultPasswords();
  if (!passwords_.current.empty() && token_.empty()) {
    unauthenticated_calls_.push_back(std::move(call));
    if (unauthenticated_calls_.size() == 1) Authenticate(options_.user == "root");
    return;
  }
  const EtcdRequest request = call.request;
  SendRequest(request, [this, call = std::move(call)](Result<json> response) mutable {
    if (response || response.error().code == ErrorCode::kFailedPrecondition) return call.done(std::move(response));
    const bool may_retry = call.request.is_read_only || response.error().code == ErrorCode::kUnauthenticated;
    FailAttempt(std::move(call), response.error(), may_retry);
  });
}

void EtcdSession::FailAttempt(PendingCall call, const Error& error, bool may_retry) {
  if (may_retry && error.code != ErrorCode::kPermissionDenied && ++call.failure_count <= options_.endpoints.size())
    return StartAttempt(std::move(call));
  call.done(MakeError(ErrorCode::kUnavailable, "{}", error.message));
}

void EtcdSession::AuthenticateWith(size_t password_index, bool may_enable_authentication) {
  std::vector<std::string> passwords = {passwords_.current};
  passwords.insert(passwords.end(), passwords_.previous.begin(), passwords_.previous.end());
  passwords.insert(passwords.end(), passwords_.next.begin(), passwords_.next.end());
  const json credentials = {{"name", options_.user}, {"password", passwords[password_index]}};
  SendRequest({"/v3/auth/authenticate", credentials}, [=, this, count = passwords.size()](Result<json> response) {
    if (!response && response.error().code == ErrorCode::kFailedPrecondition && may_enable_authentication) {
      return options_.get_default_passwords ? EnableAuthenticationUnlessShared() : EnableAuthentication();
    }
    if (!response && response.error().message.contains(kWrongPasswordMessage) && password_index + 1 < count) {
      return AuthenticateWith(password_index + 1, false);
    }
    if (response && (*response)["token"].is_string()) token_ = (*response)["token"];
    if (response && password_index > 0 && password_index <= passwords_.previous.size()) return ChangePassword();
    FinishAuthentication(response ? Error{ErrorCode::kUnavailable, "etcd returned no token"} : response.error());
  });
}

void EtcdSession::ChangePassword() {
  spdlog::info("replacing a previous password in etcd");
  const json credentials = {{"name", options_.user}, {"password", passwords_.current}};
  SendRequest({"/v3/auth/user/changepw", credentials}, [this](const Result<json>& response) {
    token_.clear();
    response ? Authenticate(false) : FinishAuthentication(response.error());
  });
}

void EtcdSession::FinishAuthentication(Error error) {
  // etcd answers that authentication is not enabled, whatever has prevented that.
  const std::string cause = std::exchange(enabling_failure_, {});
  if (error.code == ErrorCode::kFailedPrecondition && !cause.empty()) error.message = cause;
  for (PendingCall& call : std::exchange(unauthenticated_calls_, {})) {
    if (token_.empty()) {
      FailAttempt(std::move(call), error, true);
    } else {
      StartAttempt(std::move(call));
    }
  }
}

void EtcdSession::EnableAuthenticationUnlessShared() {
  const auto make_read = [](const std::string& start_key, const std::string& end_key) -> json {
    const json range = {{"key", absl::Base64Escape(start_key)},
                        {"range_end", absl::Base64Escape(end_key)},
                        {"limit", 1},
                        {"keys_only", true}};
    return {{"request_range", range}};
  };
  const std::string unbounded(1, '\0');
  const json reads = {make_read(unbounded, key_prefix_), make_read(MakePrefixRange(key_prefix_).end_key, unbounded)};
  SendRequest({"/v3/kv/txn", {{"success", reads}}, /*is_read_only=*/true}, [this](Result<json> response) {
    if (!response) return Authenticate(false);  // Another head-end may have enabled it meanwhile.
    const auto has_key = [](const json& read) { return read.contains("/response_range/kvs"_json_pointer); };
    if (std::ranges::none_of((*response)["responses"], has_key)) return EnableAuthentication();
    FinishAuthentication(
        {ErrorCode::kPermissionDenied,
         fmt::format("etcd has keys outside {}, whose owners this cluster's default password would lock "
                     "out; use a dedicated etcd, or set the same etcd.password for all of its users",
                     key_prefix_)});
  });
}

// Other head-ends may run the same steps concurrently, so only the final authentication decides on success.
void EtcdSession::EnableAuthentication() {
  spdlog::info("enabling authentication in etcd");
  SendEnablingStep({"/v3/auth/user/add", {{"name", "root"}, {"password", passwords_.current}}}, [this] {
    SendEnablingStep({"/v3/auth/user/grant", {{"user", "root"}, {"role", "root"}}}, [this] {
      SendEnablingStep({"/v3/auth/enable", json::object()}, [this] { Authenticate(false); });
    });
  });
}

void EtcdSession::SendEnablingStep(const EtcdRequest& request, Callback<> next) {
  SendRequest(request, [this, path = request.path, next = std::move(next)](const Result<json>& response) mutable {
    if (!response && enabling_failure_.empty() && !response.error().message.ends_with("already exists")) {
      enabling_failure_ = fmt::format("cannot enable authentication with etcd.user and etcd.password: {} failed: {}",
                                      path, response.error().message);
    }
    next();
  });
}

void EtcdSession::SendRequest(const EtcdRequest& request, Completion<json> done) {
  HttpRequest http_request{.method = "POST", .target = request.path, .body = request.body.dump()};
  if (!token_.empty()) http_request.headers["authorization"] = token_;
  // A member without a leader then fails the request at once.
  http_request.headers["grpc-metadata-hasleader"] = "true";
  http_->Send(options_.endpoints[endpoint_index_], std::move(http_request),
              request.is_read_only ? kReadTimeout : kWriteTimeout,
              [this, index = endpoint_index_, token = token_,
               done = std::move(done)](const Result<HttpResponse>& response) mutable {
                Result<json> body = ParseResponse(options_.endpoints[index], response);
                // Each authentication costs etcd a bcrypt hash and a proposal, which would add to an overload.
                if (!body && body.error().code != ErrorCode::kFailedPrecondition &&
                    body.error().code != ErrorCode::kResourceExhausted) {
                  // A restarted etcd has lost its tokens, and a wiped one its authentication too.
                  if (token == token_) token_.clear();
                  // The next password goes to the same member, which is known to answer.
                  if (index == endpoint_index_ && !body.error().message.contains(kWrongPasswordMessage))
                    endpoint_index_ = (index + 1) % options_.endpoints.size();
                }
                done(std::move(body));
              });
}

}  // namespace stripecast
