#include "ingest/remote/transfer_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <curl/curl.h>
#include <libxml/parser.h>
#include <openssl/evp.h>

#include <thread>

#include "base/exceptions.h"
#include "base/sha256.h"

namespace stripecast {
namespace {

constexpr int kMaxAttemptCount = 7;
constexpr Duration kFirstRetryDelay = 250ms;
constexpr long kConnectTimeoutSeconds = 10;
constexpr long kStallTimeoutSeconds = 60;
// White space arrives more slowly than the lowest speed that libcurl can require.
constexpr long kLateResultTimeoutSeconds = 30 * 60;
constexpr Duration kMaxRetryDelay = 60s;
constexpr long kBufferSize = 512 << 10;
constexpr int kMaxRedirectCount = 5;

struct BodySink {
  std::string& body;
  size_t max_size = 0;
  bool is_cut_off = false;
};

size_t AppendBody(const char* data, size_t /*size*/, size_t count, void* argument) {
  auto& sink = *static_cast<BodySink*>(argument);
  sink.is_cut_off = sink.body.size() + count > sink.max_size;
  if (sink.is_cut_off) return 0;
  sink.body.append(data, count);
  return count;
}

// A wrong certificate or URL stays wrong.
bool IsTemporaryFailure(int code, long status) {
  if (code == CURLE_OK) return status == 408 || status == 429 || (status >= 500 && status != 501);
  return code != CURLE_PEER_FAILED_VERIFICATION && code != CURLE_SSL_CACERT_BADFILE && code != CURLE_URL_MALFORMAT &&
         code != CURLE_UNSUPPORTED_PROTOCOL;
}

// S3 also reports temporary errors with status 400, and with status 200 if it has sent that before the result.
bool HasTemporaryS3Error(const TransferRequest& request, const TransferResponse& response) {
  const bool has_late_result = response.status == 200 && !request.late_result_element.empty();
  if (response.status != 400 && !has_late_result) return false;
  const std::vector<std::string> codes = SelectXmlTexts(response.body, {"Error", "Code"});
  if (codes.empty()) return has_late_result && SelectXmlTexts(response.body, {request.late_result_element}).empty();
  constexpr std::string_view kTemporaryCodes[] = {"InternalError", "RequestTimeout", "ServiceUnavailable", "SlowDown"};
  return std::ranges::count(kTemporaryCodes, codes.front()) > 0;
}

std::string ComputeContentMd5(std::string_view body) {
  std::array<char, 16> digest{};
  if (EVP_Digest(body.data(), body.size(), reinterpret_cast<unsigned char*>(digest.data()), nullptr, EVP_md5(),
                 nullptr) != 1)
    ThrowError("cannot compute the Content-MD5 of the request");
  return absl::Base64Escape({digest.data(), digest.size()});
}

void CollectTexts(const xmlNode* node, std::span<const std::string> path, std::vector<std::string>& texts) {
  for (; node != nullptr; node = node->next) {
    if (node->type != XML_ELEMENT_NODE || path.front() != reinterpret_cast<const char*>(node->name)) continue;
    if (path.size() > 1) {
      CollectTexts(node->children, path.subspan(1), texts);
    } else if (xmlChar* text = xmlNodeGetContent(node)) {
      texts.emplace_back(reinterpret_cast<const char*>(text));
      xmlFree(text);
    }
  }
}

// Returns an empty string if `url` lacks the part.
std::string GetUrlPart(CURLU* url, CURLUPart part, unsigned flags = 0) {
  char* text = nullptr;
  if (curl_url_get(url, part, &text, flags) != CURLUE_OK) return "";
  return std::unique_ptr<char, decltype(&curl_free)>(text, curl_free).get();
}

}  // namespace

void CheckHostIsAllowed(const std::string& url, const AllowedHosts& allowed_hosts) {
  if (!allowed_hosts) return;
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parts(curl_url(), curl_url_cleanup);
  if (const CURLUcode code = curl_url_set(parts.get(), CURLUPART_URL, url.c_str(), 0); code != CURLUE_OK)
    ThrowError("the URL is not valid: {}", curl_url_strerror(code));
  if (const std::string scheme = GetUrlPart(parts.get(), CURLUPART_SCHEME); scheme != "http" && scheme != "https")
    ThrowError("a redirect or the S3 endpoint has the scheme {}; expected http or https", scheme);
  const std::string host = GetUrlPart(parts.get(), CURLUPART_HOST);
  const std::string address = host + ":" + GetUrlPart(parts.get(), CURLUPART_PORT, CURLU_DEFAULT_PORT);
  const bool has_default_port = GetUrlPart(parts.get(), CURLUPART_PORT, CURLU_NO_DEFAULT_PORT).empty();
  const bool is_allowed = std::ranges::any_of(*allowed_hosts, [&](const std::string& entry) {
    return absl::EqualsIgnoreCase(entry, address) || (has_default_port && absl::EqualsIgnoreCase(entry, host));
  });
  if (!is_allowed) ThrowError("{} is not in the worker's allowed_hosts", address);
}

std::vector<std::string> SelectXmlTexts(const std::string& xml, const std::vector<std::string>& path) {
  const std::unique_ptr<xmlDoc, decltype(&xmlFreeDoc)> document(
      xmlReadMemory(xml.data(), static_cast<int>(xml.size()), nullptr, nullptr,
                    XML_PARSE_NONET | XML_PARSE_NOERROR | XML_PARSE_NOWARNING),
      xmlFreeDoc);
  std::vector<std::string> texts;
  if (document) CollectTexts(xmlDocGetRootElement(document.get()), path, texts);
  return texts;
}

std::string TransferResponse::GetHeader(const std::string& name) const {
  const auto header = headers.find(name);
  return header == headers.end() ? "" : header->second;
}

std::string TransferResponse::DescribeStatus() const {
  std::string text = fmt::format("the server answers with status {}", status);
  for (const char* name : {"Code", "Message"}) {
    for (const std::string& value : SelectXmlTexts(body, {"Error", name})) text += ": " + value;
  }
  return text;
}

TransferClient::TransferClient(std::optional<S3Options> s3, AllowedHosts allowed_hosts)
    : s3_(std::move(s3)), allowed_hosts_(std::move(allowed_hosts)) {
  curl_global_init(CURL_GLOBAL_DEFAULT);
  xmlInitParser();
}

TransferClient::Handle TransferClient::TakeHandle() {
  const std::lock_guard lock(mutex_);
  if (idle_handles_.empty()) return {curl_easy_init(), curl_easy_cleanup};
  Handle handle = std::move(idle_handles_.back());
  idle_handles_.pop_back();
  return handle;
}

int TransferClient::AttemptRequest(void* handle, const TransferRequest& request, TransferResponse& response,
                                   std::string& error) const {
  std::vector<std::string> headers = request.headers;
  curl_easy_reset(handle);
  if (s3_) {
    curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", s3_->region).c_str());
    curl_easy_setopt(handle, CURLOPT_USERNAME, s3_->access_key_id.c_str());
    curl_easy_setopt(handle, CURLOPT_PASSWORD, s3_->secret_access_key.c_str());
    if (!s3_->ca_file.empty()) curl_easy_setopt(handle, CURLOPT_CAINFO, s3_->ca_file.c_str());
    // The service refuses a body that differs from this hash.
    headers.push_back("x-amz-content-sha256: " + ComputeSha256(AsBytes(request.body)));
    // A bucket with Object Lock requires it.
    if (request.method == "PUT") headers.push_back("Content-MD5: " + ComputeContentMd5(request.body));
    if (!s3_->session_token.empty()) headers.push_back("x-amz-security-token: " + s3_->session_token);
  }
  if (request.timeout) curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, static_cast<long>(*request.timeout / 1ms));
  if (request.method == "PUT" || request.method == "POST") {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    headers.push_back("Content-Type: " + request.content_type);
  }
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> header_list(nullptr, curl_slist_free_all);
  for (const std::string& header : headers) header_list.reset(curl_slist_append(header_list.release(), header.c_str()));
  BodySink sink{response.body, request.max_response_size};
  std::array<char, CURL_ERROR_SIZE> message{};
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, header_list.get());
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_USERAGENT, "stripecast");
  curl_easy_setopt(handle, CURLOPT_PATH_AS_IS, 1L);
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME,
                   request.late_result_element.empty() ? kStallTimeoutSeconds : kLateResultTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kBufferSize);
  curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, kBufferSize);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, AppendBody);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &sink);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, message.data());
  const CURLcode code = curl_easy_perform(handle);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, nullptr);
  error = message[0] != 0 ? message.data() : curl_easy_strerror(code);
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
  const char* redirect_url = nullptr;
  curl_easy_getinfo(handle, CURLINFO_REDIRECT_URL, &redirect_url);
  if (redirect_url != nullptr) response.redirect_url = redirect_url;
  // libcurl 7.88 gives an empty value as a carriage return.
  for (curl_header* header = nullptr; (header = curl_easy_nextheader(handle, CURLH_HEADER, -1, header)) != nullptr;)
    response.headers[absl::AsciiStrToLower(header->name)] = std::string(absl::StripAsciiWhitespace(header->value));
  return sink.is_cut_off ? CURLE_OK : code;
}

// libcurl would connect to the host of a redirect before any callback could refuse it.
TransferResponse TransferClient::SendRequest(const TransferRequest& request) {
  TransferRequest redirected = request;
  for (int redirect_count = 0; redirect_count <= kMaxRedirectCount; ++redirect_count) {
    CheckHostIsAllowed(redirected.url, allowed_hosts_);
    TransferResponse response = SendWithRetries(redirected);
    // A signed request must not leave TLS.
    const bool keeps_tls = !redirected.url.starts_with("https:") || response.redirect_url.starts_with("https:");
    const bool follows_redirect = s3_ ? response.status == 307 && keeps_tls : request.method == "GET";
    if (!follows_redirect || response.redirect_url.empty()) return response;
    redirected.url = response.redirect_url;
  }
  ThrowError("the server redirects more than {} times", kMaxRedirectCount);
}

TransferResponse TransferClient::SendWithRetries(const TransferRequest& request) {
  Handle handle = TakeHandle();
  Duration delay = kFirstRetryDelay;
  for (int attempt_count = 1;; ++attempt_count, delay *= 2) {
    TransferResponse response;
    std::string error;
    const int code = AttemptRequest(handle.get(), request, response, error);
    if (IsTemporaryFailure(code, response.status) || (s3_ && HasTemporaryS3Error(request, response))) {
      if (attempt_count < kMaxAttemptCount && !request.timeout) {
        curl_off_t retry_after_s = 0;
        curl_easy_getinfo(handle.get(), CURLINFO_RETRY_AFTER, &retry_after_s);
        std::this_thread::sleep_for(
            std::max<Duration>(delay, std::clamp<int64_t>(retry_after_s, 0, kMaxRetryDelay / 1s) * 1s));
        continue;
      }
      has_failed_temporarily_ = true;
    }
    if (code != CURLE_OK) ThrowError("{}", error);
    const std::lock_guard lock(mutex_);
    idle_handles_.push_back(std::move(handle));
    return response;
  }
}

}  // namespace stripecast
