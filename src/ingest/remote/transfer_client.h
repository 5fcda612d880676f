#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace stripecast {

// How to reach an S3 service. Nothing has a default but the region, and nothing is discovered.
struct S3Options {
  std::string endpoint;  // Such as https://s3.eu-west-1.amazonaws.com. The bucket goes in the path.
  std::string region = "us-east-1";
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // Optional.
  std::string ca_file;        // If empty, the system's authorities are trusted.

  void VisitFields(auto& visit) {
    visit("endpoint", endpoint);
    visit("region", region);
    visit("access_key_id", access_key_id);
    visit("secret_access_key", secret_access_key);
    visit("session_token", session_token);
    visit("ca_file", ca_file);
  }
};

struct TransferRequest {
  std::string method = "GET";
  std::string url;  // For S3, the query must be in its canonical form: sorted, and with "=" after each name.
  std::vector<std::string> headers;
  std::string_view body;
  size_t max_response_size = size_t{16} << 20;  // A longer body is cut off.
  std::string content_type = "application/octet-stream";
  std::optional<Duration> timeout;  // If set, the request has one attempt of at most this duration.
  // For CompleteMultipartUpload, which sends its status at once, then white space for minutes, and then this XML
  // element or an error. A response with neither is a temporary error.
  std::string late_result_element;
};

struct TransferResponse {
  // Returns an empty string if the header is absent. `name` is in lower case.
  [[nodiscard]] std::string GetHeader(const std::string& name) const;
  // Returns the status, and the code and message of an S3 error.
  [[nodiscard]] std::string DescribeStatus() const;

  long status = 0;
  std::map<std::string, std::string> headers;
  std::string body;
  std::string redirect_url;  // Absolute; empty unless the status is a redirect.
};

// Entries of the form HOST:PORT, or HOST for the default port of a URL's scheme. nullopt allows every host.
using AllowedHosts = std::optional<std::vector<std::string>>;

// Throws unless `allowed_hosts` has the host and port to which libcurl would connect for `url`.
void CheckHostIsAllowed(const std::string& url, const AllowedHosts& allowed_hosts);

// Blocking HTTP requests through libcurl, on connections that are kept open. Thread-safe.
class TransferClient {
 public:
  // With `s3`, it signs each request, and follows a redirect with status 307. Otherwise it follows the redirects of a
  // GET. Either leads to `allowed_hosts` only.
  explicit TransferClient(std::optional<S3Options> s3 = std::nullopt, AllowedHosts allowed_hosts = std::nullopt);

  // Repeats the request for about 15 s while it gets no complete response, or one with a temporary error. A
  // Retry-After header extends each wait, up to a minute. Throws if the last attempt has no response.
  TransferResponse SendRequest(const TransferRequest& request);
  // Returns whether the last attempt of any request has ended with a temporary error.
  [[nodiscard]] bool has_failed_temporarily() const { return has_failed_temporarily_; }

 private:
  using Handle = std::unique_ptr<void, void (*)(void*)>;

  Handle TakeHandle();
  TransferResponse SendWithRetries(const TransferRequest& request);
  // Returns libcurl's code, and sets `error` unless that is 0.
  int AttemptRequest(void* handle, const TransferRequest& request, TransferResponse& response,
                     std::string& error) const;

  std::optional<S3Options> s3_;
  AllowedHosts allowed_hosts_;
  std::atomic<bool> has_failed_temporarily_ = false;
  std::mutex mutex_;
  std::vector<Handle> idle_handles_;
};

// Returns the text of each element of `xml` that has the local names of `path`, from the root element down.
std::vector<std::string> SelectXmlTexts(const std::string& xml, const std::vector<std::string>& path);

}  // namespace stripecast
