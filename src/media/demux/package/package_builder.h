#pragma once

#include <functional>

#include "media/demux/package/package.h"

namespace stripecast {

// What the HLS and DASH readers share. They continue after a failure, to find all files of the package.
class PackageBuilder {
 public:
  explicit PackageBuilder(std::filesystem::path directory, MpdRules rules = MpdRules::kCurrent)
      : directory_(std::move(directory)), rules_(rules) {}

  [[nodiscard]] Package& package() { return package_; }
  [[nodiscard]] bool has_current_rules() const { return rules_ == MpdRules::kCurrent; }
  // Once this is true, the package is invalid, and readers stop.
  [[nodiscard]] bool is_full() const {
    return reference_count_ > kMaxReferenceCount || missing_count_ > kMaxMissingCount;
  }

  template <typename... Args>
  void Fail(fmt::format_string<Args...> format, Args&&... args) {
    if (package_.validity)
      package_.validity = MakeError(ErrorCode::kInvalidArgument, format, std::forward<Args>(args)...);
  }

  // Adds the file at `uri`, which is relative to the package's directory. Fails and returns an empty path if it is
  // missing or outside that directory.
  std::filesystem::path AddFile(const std::string& uri);
  // Returns an empty string after a failure.
  std::string ReadManifest(const std::filesystem::path& path);
  // Runs `read_tiles`, whose faults only cause a warning, and keeps the largest valid thumbnails. If the result has no
  // `image_duration_us`, that is the duration of its first image.
  void AddTiles(const std::string& name, const std::function<PackageTiles()>& read_tiles);
  // Parses "WIDTHxHEIGHT". Fails and returns ones unless both are from 1 to 65,535.
  std::pair<uint32_t, uint32_t> ParseSize(const std::string& text);
  // Both fail and return 0 unless `text` is a number that is not negative and far from overflowing.
  int64_t ParseInteger(const std::string& text);
  Duration ParseSeconds(const std::string& text);

 private:
  static constexpr size_t kMaxReferenceCount = 500'000;
  static constexpr size_t kMaxMissingCount = 50'000;

  std::filesystem::path directory_;
  MpdRules rules_;
  Package package_;
  size_t reference_count_ = 0;
  size_t missing_count_ = 0;
  // Of the last file that exists. Consecutive segments are often ranges of one file.
  std::string last_uri_;
  std::filesystem::path last_path_;
};

// Resolves `uri` against `base_uri`. Both may be relative.
std::string ResolveUri(const std::string& base_uri, const std::string& uri);

void ReadHlsPackage(const std::string& text, PackageBuilder& builder);
void ReadDashPackage(const std::string& text, PackageBuilder& builder);

}  // namespace stripecast
