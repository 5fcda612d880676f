#include "media/demux/package/package_builder.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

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

void PackageBuilder::AddTiles(const std::string& name, const std::function<PackageTiles()>& read_tiles) {
  constexpr Duration kTolerance = 10ms;
  constexpr int64_t kMaxGridSize = 10'000;
  const Result<> validity = std::exchange(package_.validity, {});
  PackageTiles tiles = read_tiles();
  tiles.name = name;
  proto::ImageTiles& layout = tiles.layout;
  const std::vector<FileRange>& images = *tiles.images;
  if (layout.image_duration_us() == 0 && !images.empty()) layout.set_image_duration_us(images.front().duration.count());
  const Duration duration(layout.image_duration_us());
  const auto is_regular = [&](const FileRange& image) {
    return std::chrono::abs(image.duration - duration) <= kTolerance;
  };
  const int64_t grid_size = int64_t{layout.column_count()} * layout.row_count();
  if (layout.width() == 0 || layout.height() == 0 || grid_size > kMaxGridSize)
    Fail("its grid of {}x{} thumbnails does not fit its images", layout.column_count(), layout.row_count());
  if (images.empty() || duration < 100ms * grid_size || duration > 24h ||
      !std::all_of(images.begin(), images.end() - 1, is_regular))
    Fail("its images must have one duration, with at least 0.1 s for each thumbnail");
  const Result<> fault = package_.validity;
  if (!is_full() || !validity) package_.validity = validity;
  if (!fault) return package_.warnings.push_back(fmt::format("{} is left out: {}", name, fault.error().message));
  if (!package_.tiles) {
    package_.tiles = std::move(tiles);
    return;
  }
  if (layout.width() > package_.tiles->layout.width()) std::swap(tiles, *package_.tiles);
  package_.warnings.push_back(tiles.name + " is left out: a title keeps only the largest thumbnails");
}

std::pair<uint32_t, uint32_t> PackageBuilder::ParseSize(const std::string& text) {
  const std::pair<std::string, std::string> fields = absl::StrSplit(text, absl::ByAnyChar("xX"));
  std::pair<uint32_t, uint32_t> size;
  if (absl::SimpleAtoi(fields.first, &size.first) && absl::SimpleAtoi(fields.second, &size.second) &&
      std::min(size.first, size.second) > 0 && std::max(size.first, size.second) <= UINT16_MAX) {
    return size;
  }
  Fail("the manifest has {} where it needs a size such as 5x4", QuoteText(text));
  return {1, 1};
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
