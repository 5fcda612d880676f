#include "cli/backup/s3_store.h"

#include <future>

#include "base/exceptions.h"
#include "ingest/remote/remote_file.h"
#include "io/http/http.h"

namespace stripecast {
namespace {

constexpr uint64_t kMinPartSize = 8 << 20;
// S3 allows 10,000. The rest is slack for the estimate of the size.
constexpr uint64_t kPlannedPartCount = 8000;

// The requests for one object, or for the bucket.
struct S3Resource {
  // Throws unless the request succeeds.
  [[nodiscard]] TransferResponse SendRequest(const std::string& method, const std::string& query,
                                             std::string_view body = "", const std::string& result_element = "") const {
    const TransferRequest request{.method = method,
                                  .url = url + (query.empty() ? "" : "?") + query,
                                  .body = body,
                                  .late_result_element = result_element};
    Result<TransferResponse> response = CatchError([&] { return client->SendRequest(request); });
    if (!response) ThrowError("cannot access {}: {}", name, response.error().message);
    if (response->status / 100 != 2 || !SelectXmlTexts(response->body, {"Error"}).empty())
      ThrowError("cannot access {}: {}", name, response->DescribeStatus());
    if (!result_element.empty() && SelectXmlTexts(response->body, {result_element}).empty())
      ThrowError("cannot access {}: the response has neither {} nor an error", name, result_element);
    return std::move(*response);
  }

  std::shared_ptr<TransferClient> client;
  std::string url;
  std::string name;  // For errors.
};

// Sends one part of a multipart upload while the next is being filled. An object of one part is a single request.
class S3Writer final : public ObjectWriter {
 public:
  S3Writer(S3Resource object, uint64_t estimated_size)
      : object_(std::move(object)), part_size_(std::max(kMinPartSize, estimated_size / kPlannedPartCount)) {
    part_.reserve(std::min(part_size_, estimated_size));
  }

  // The service would keep, and charge for, the parts of an upload that is neither completed nor aborted.
  ~S3Writer() override {
    if (pending_tag_.valid()) pending_tag_.wait();
    if (!upload_query_.empty())
      std::ignore = CatchError([this] { return object_.SendRequest("DELETE", upload_query_); });
  }

  void Write(std::string_view data) override {
    while (!data.empty()) {
      if (part_.size() == part_size_) StartPart();
      const std::string_view piece = data.substr(0, part_size_ - part_.size());
      part_ += piece;
      data.remove_prefix(piece.size());
    }
  }

  void Commit() override {
    if (upload_query_.empty()) return static_cast<void>(object_.SendRequest("PUT", "", part_));
    StartPart();
    FinishPart();
    std::ignore = object_.SendRequest("POST", upload_query_,
                                      fmt::format("<CompleteMultipartUpload>{}</CompleteMultipartUpload>", part_list_),
                                      "CompleteMultipartUploadResult");
    upload_query_.clear();
  }

 private:
  void StartPart() {
    if (upload_query_.empty()) {
      const auto ids =
          SelectXmlTexts(object_.SendRequest("POST", "uploads=").body, {"InitiateMultipartUploadResult", "UploadId"});
      if (ids.size() != 1) ThrowError("cannot write {}: the server has returned no upload id", object_.name);
      upload_query_ = "uploadId=" + EncodeUrlComponent(ids.front());
    }
    FinishPart();
    pending_part_.swap(part_);
    part_.clear();
    part_.reserve(part_size_);
    pending_tag_ =
        std::async(std::launch::async, [this, query = fmt::format("partNumber={}&{}", ++part_count_, upload_query_)] {
          return object_.SendRequest("PUT", query, pending_part_).GetHeader("etag");
        });
  }

  void FinishPart() {
    if (!pending_tag_.valid()) return;
    part_list_ +=
        fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", part_count_, pending_tag_.get());
  }

  const S3Resource object_;
  const uint64_t part_size_;
  std::string upload_query_;  // Empty unless a multipart upload is open.
  std::string part_;
  std::string pending_part_;
  std::future<std::string> pending_tag_;
  int part_count_ = 0;
  std::string part_list_;
};

class S3Store final : public BackupStore {
 public:
  S3Store(const S3Location& location, const S3Options& options)
      : options_(options),
        client_(std::make_shared<TransferClient>(options)),
        bucket_(location.bucket),
        prefix_(location.key) {
    if (!prefix_.empty() && !prefix_.ends_with('/')) prefix_ += '/';
  }

  ObjectSizes ListObjects(const std::string& directory) override {
    const S3Resource bucket{client_, MakeS3Url(options_, bucket_, ""), LocateObject("").name};
    const std::string query = "delimiter=%2F&list-type=2&prefix=" + EncodeUrlComponent(prefix_ + directory + "/");
    ObjectSizes sizes;
    for (std::string continuation;;) {
      const std::string page = bucket.SendRequest("GET", continuation + query).body;
      const auto keys = SelectXmlTexts(page, {"ListBucketResult", "Contents", "Key"});
      const auto size_texts = SelectXmlTexts(page, {"ListBucketResult", "Contents", "Size"});
      if (SelectXmlTexts(page, {"ListBucketResult"}).empty() || keys.size() != size_texts.size())
        ThrowError("cannot list {}: {} does not answer as an S3 service", bucket.name, options_.endpoint);
      for (size_t index = 0; index < keys.size(); ++index)
        sizes[keys[index].substr(prefix_.size())] = std::stoull(size_texts[index]);
      const auto tokens = SelectXmlTexts(page, {"ListBucketResult", "NextContinuationToken"});
      if (tokens.empty() || tokens.front().empty()) return sizes;
      continuation = fmt::format("continuation-token={}&", EncodeUrlComponent(tokens.front()));
    }
  }

  OpenedObject OpenObject(const std::string& key) override {
    const S3Resource object = LocateObject(key);
    const std::shared_ptr<VirtualFile> file = OpenRemoteFile(client_, object.url);
    RegisterVirtualFile(object.name, file);
    return {object.name, file};
  }

  std::unique_ptr<ObjectWriter> CreateObject(const std::string& key, uint64_t estimated_size) override {
    return std::make_unique<S3Writer>(LocateObject(key), estimated_size);
  }

  void DeleteObject(const std::string& key) override { std::ignore = LocateObject(key).SendRequest("DELETE", ""); }

 private:
  [[nodiscard]] S3Resource LocateObject(const std::string& key) const {
    return {client_, MakeS3Url(options_, bucket_, prefix_ + key),
            fmt::format("{}{}/{}{}", kS3Scheme, bucket_, prefix_, key)};
  }

  S3Options options_;
  std::shared_ptr<TransferClient> client_;
  std::string bucket_;
  std::string prefix_;  // Empty, or with a final slash.
};

}  // namespace

std::shared_ptr<BackupStore> OpenS3Store(const S3Location& location, const S3Options& options) {
  return std::make_shared<S3Store>(location, options);
}

}  // namespace stripecast
