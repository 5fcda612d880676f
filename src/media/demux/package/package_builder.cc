#include "media/demux/package/package_builder.h"

#include <absl/strings/numbers.h>

#include <boost/url/pct_string_view.hpp>

#include "base/quote.h"
#include "media/mp4/movie.h"
#include "media/subtitles/text_encoding.h"

namespace stripecast {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxManifestSize = 16 << 20;

bool IsAbsoluteUri(const std::string& uri) {
  return uri.starts_with('/') || uri.substr(0, uri.find('?')).contains("://");
}

}  // namespace

std::string ResolveUri(const std::string& base_uri, const std::string& uri) {
  if (uri.empty()) return base_uri;
  return IsAbsoluteUri(uri) ? uri : base_uri.substr(0, base_uri.rfind('/', base_uri.find('?')) + 1) + uri;
}

fs::path PackageBuilder::AddFile(const std::string& uri) {
  if (++reference_count_ > kMaxReferenceCount) Fail("the package has more than {} segments", kMaxReferenceCount);
  if (!last_path_.empty() && uri == last_uri_) return last_path_;
  std::error_code error;
  fs::path path = directory_ / uri;
  // FFmpeg does not escape file names. A downloaded package keeps its URLs, with the files beside the manifest.
  if (IsAbsoluteUri(uri) || !fs::exists(path, error)) {
    const std::string encoded_path = uri.substr(0, uri.find_first_of("?#"));
    const auto encoded = boost::urls::make_pct_string_view(encoded_path);
    const fs::path decoded_path = encoded ? encoded->decode() : encoded_path;
    path = directory_ / (IsAbsoluteUri(uri) ? decoded_path.filename() : decoded_path);
  }
  const fs::path relative_path = fs::relative(fs::absolute(path, error), fs::absolute(directory_ / "."), error);
  const bool is_inside = !relative_path.empty() && *relative_path.begin() != "..";
  if (is_inside) package_.files.insert(path.lexically_normal());
  if (!is_inside || IsAbsoluteUri(uri)) {
    Fail(
        "the package is not in a supported video format: it refers to {}, which is not a relative path inside the "
        "manifest's directory",
        QuoteText(uri));
  } else if (!fs::is_regular_file(path, error)) {
    Fail("the package is incomplete: {} is missing", QuoteText(uri));
    ++missing_count_;
  } else {
    last_uri_ = uri;
    return last_path_ = path;
  }
  return {};
}

std::string PackageBuilder::ReadManifest(const fs::path& path) {
  const Result<InputFile> file = InputFile::Open(path);
  const Result<Buffer> bytes = file ? file->ReadRange(0, kMaxManifestSize + 1) : ForwardError(file);
  if (bytes && bytes->size() <= kMaxManifestSize) return DecodeByteOrderMark(AsText(bytes->span()));
  if (!bytes) Fail("{}: {}", path.filename().string(), bytes.error().message);
  Fail("{} is larger than {} MiB", path.filename().string(), kMaxManifestSize >> 20);
  return "";
}

int64_t PackageBuilder::ParseInteger(const std::string& text) {
  if (int64_t value = 0; absl::SimpleAtoi(text, &value) && value >= 0 && value <= kMaxTicks) return value;
  Fail("the manifest has {} where it needs an integer", QuoteText(text));
  return 0;
}

Duration PackageBuilder::ParseSeconds(const std::string& text) {
  constexpr double kMaxSeconds = 1e6;
  if (double value = 0; absl::SimpleAtod(text, &value) && value >= 0 && value <= kMaxSeconds) return FromSeconds(value);
  Fail("the manifest has {} where it needs a duration", QuoteText(text));
  return {};
}

}  // namespace stripecast
