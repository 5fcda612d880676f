#include "cli/worker/webhook.h"

#include <fmt/ranges.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "base/exceptions.h"

namespace stripecast {
namespace {

constexpr Duration kWebhookTimeout = 10s;

// The signature covers the time, so that a receiver can refuse a replay.
std::string MakeSignatureHeader(const std::string& secret, const std::string& body) {
  const int64_t unix_s = std::chrono::system_clock::now().time_since_epoch() / 1s;
  const std::string message = fmt::format("{}.{}", unix_s, body);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  if (HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
           reinterpret_cast<const unsigned char*>(message.data()), message.size(), digest.data(), nullptr) == nullptr) {
    ThrowError("cannot sign the webhook: OpenSSL's HMAC has failed");
  }
  return fmt::format("Stripecast-Signature: t={},v1={:02x}", unix_s, fmt::join(digest, ""));
}

}  // namespace

void CheckWebhook(const WorkerConfig& config, const std::string& url) {
  if (config.webhook_secret.empty()) ThrowError("cannot use webhook_url: the worker has no webhook_secret");
  if (const Result<> allowed = CatchError([&] { CheckHostIsAllowed(url, config.allowed_hosts); }); !allowed)
    ThrowError("cannot use webhook_url: {}", allowed.error().message);
}

AttemptResult SendWebhook(const WorkerConfig& config, const std::string& url, const std::string& body) {
  CheckWebhook(config, url);
  const TransferRequest request{.method = "POST",
                                .url = url,
                                .headers = {MakeSignatureHeader(config.webhook_secret, body)},
                                .body = body,
                                .max_response_size = 4096,
                                .content_type = "application/json",
                                .timeout = kWebhookTimeout};
  const Result<long> status =
      CatchError([&] { return TransferClient(std::nullopt, config.allowed_hosts).SendRequest(request).status; });
  if (status && *status / 100 == 2) return AttemptResult::MakeSuccess();
  return AttemptResult::MakeFailure(
      status ? fmt::format("the server answers with status {}", *status) : status.error().message,
      /*is_temporary=*/true);
}

}  // namespace stripecast
