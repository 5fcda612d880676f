#include "ingest/planner/package_set.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "ingest/planner/source_files.h"

namespace stripecast {
namespace {

namespace fs = std::filesystem;

size_t HashPath(const fs::path& path) { return std::hash<std::string>()(path.lexically_normal()); }

// Replaces the last number of the stem, so that the segments of one track are equal.
fs::path RemoveSegmentNumber(const fs::path& path) {
  std::string stem = path.stem();
  const size_t end = stem.find_last_not_of("0123456789") + 1;
  return end == stem.size()
             ? fs::path()
             : path.parent_path() / (stem.replace(end, std::string::npos, "#") + path.extension().string());
}

// Returns the hashes of the files of which the renditions of `package` use clearly less than all.
std::set<size_t> ListPartialFiles(const Package& package) {
  constexpr uint64_t kMaxIndexSize = 4096;  // In addition to 0.5% of the listed bytes.
  std::set<SharedRanges> lists;
  for (const MediaInput& rendition : package.renditions) {
    for (const TrackInput& input : rendition.streams) {
      for (const InputPart& part : input.parts) lists.insert(part.ranges);
    }
  }
  std::map<std::string_view, uint64_t> listed_sizes;
  for (const SharedRanges& list : lists) {
    for (const FileRange& range : *list) {
      if (range.size) listed_sizes[range.path] += *range.size;
    }
  }
  std::set<size_t> hashes;
  for (const auto& [path, size] : listed_sizes) {
    if (size + size / 200 + kMaxIndexSize < MeasureRange({std::string(path)}).value_or(0))
      hashes.insert(HashPath(path));
  }
  return hashes;
}

}  // namespace

PackageSet::PackageSet(std::span<const std::string> files, const PackageSet* parent) : parent_(parent) {
  std::vector<Summary> candidates;
  std::set<size_t> manifest_hashes;
  for (const std::string& file : files) {
    if (!HasManifestExtension(file) || IsMember(file) || !manifest_hashes.insert(HashPath(file)).second) continue;
    if (const std::optional<Package> package = ReadPackage(file)) candidates.push_back(AddPackage(file, *package));
  }
  segment_patterns_.erase(fs::path());
  std::ranges::stable_sort(candidates, std::greater(), [](const Summary& summary) {
    return std::tuple(summary.is_valid, summary.media_file_hashes.size(), summary.file_count);
  });
  for (Summary& candidate : candidates) {
    if (IsMember(candidate.path)) continue;
    if (const Summary* original = FindOriginal(candidate)) {
      originals_.emplace(candidate.path, original->path);
    } else {
      package_paths_.insert(candidate.path);
      packages_.push_back(std::move(candidate));
    }
  }
}

PackageSet::Summary PackageSet::AddPackage(const fs::path& path, const Package& package) {
  Summary summary{path, package.validity.has_value(), package.files.size()};
  const std::set<size_t> partial_files = ListPartialFiles(package);
  summary.lists_whole_files = partial_files.empty();
  for (const std::string& file : package.files) {
    const size_t hash = HashPath(file);
    if (hash != HashPath(path)) (partial_files.contains(hash) ? partial_members_ : whole_members_).insert(hash);
    if (HasManifestExtension(file)) continue;
    summary.media_file_hashes.push_back(hash);
    segment_patterns_.insert(RemoveSegmentNumber(file));
  }
  std::ranges::sort(summary.media_file_hashes);
  for (const MediaInput& rendition : package.renditions) {
    const std::vector<InputPart>& parts = rendition.streams.front().parts;
    summary.videos.push_back(ComputeFingerprint(parts));
    for (const InputPart& part : parts) summary.video_parts.push_back(ComputeFingerprint({&part, 1}));
  }
  return summary;
}

PackageSet::VideoFingerprint PackageSet::ComputeFingerprint(std::span<const InputPart> parts) {
  VideoFingerprint fingerprint{.is_sequential = parts.size() == 1};
  const FileRange* previous = nullptr;
  size_t path_hash = 0;
  for (const InputPart& part : parts) {
    boost::hash_combine(fingerprint.segments_hash, std::pair(part.time_offset.count(), part.duration.count()));
    fingerprint.duration += part.duration;
    for (const FileRange& range : *part.ranges) {
      if (previous == nullptr || previous->path != range.path) {
        boost::hash_combine(fingerprint.files_hash, path_hash = HashPath(range.path));
      } else if (range.offset <= previous->offset) {
        fingerprint.is_sequential = false;
      }
      boost::hash_combine(fingerprint.segments_hash, std::tuple(path_hash, range.offset, range.size.value_or(0)));
      previous = &range;
    }
  }
  return fingerprint;
}

// An MPD names a whole file where a playlist lists its ranges, and rounds the duration.
bool PackageSet::IsDuplicate(const Summary& package, const Summary& original) {
  constexpr Duration kMaxDurationDifference = 1s;
  const bool is_same_format = HasExtension(package.path, ".mpd") == HasExtension(original.path, ".mpd");
  const bool is_in_subdirectory = package.path.parent_path() != original.path.parent_path();
  const auto is_in_original = [&](const VideoFingerprint& video) {
    const auto has_same_files = [&](const VideoFingerprint& other) {
      // A period lasts as long as its longest track, so it can exceed a playlist that has all of the video.
      const bool is_mpd = HasExtension(package.path, ".mpd");
      const Duration surplus = is_mpd ? video.duration - other.duration : other.duration - video.duration;
      const bool may_be_longer = !is_same_format && (is_mpd ? original : package).lists_whole_files;
      return video.files_hash == other.files_hash && video.is_sequential && other.is_sequential &&
             surplus > -kMaxDurationDifference && (surplus < kMaxDurationDifference || may_be_longer);
    };
    if (is_in_subdirectory && std::ranges::any_of(original.video_parts, has_same_files)) return true;
    return is_same_format
               ? std::ranges::count(original.videos, video.segments_hash, &VideoFingerprint::segments_hash) > 0
               : std::ranges::any_of(original.videos, has_same_files);
  };
  return !package.videos.empty() && !package.media_file_hashes.empty() &&
         std::ranges::includes(original.media_file_hashes, package.media_file_hashes) &&
         std::ranges::all_of(package.videos, is_in_original);
}

const PackageSet::Summary* PackageSet::FindOriginal(const Summary& package) const {
  const auto original =
      std::ranges::find_if(packages_, [&](const Summary& other) { return IsDuplicate(package, other); });
  if (original != packages_.end()) return &*original;
  return parent_ == nullptr ? nullptr : parent_->FindOriginal(package);
}

bool PackageSet::IsPackage(const fs::path& path) const { return package_paths_.contains(path); }

std::optional<fs::path> PackageSet::FindOriginal(const fs::path& path) const {
  return originals_.contains(path) ? std::optional(originals_.at(path)) : std::nullopt;
}

std::vector<fs::path> PackageSet::ListDuplicates(const fs::path& path) const {
  std::vector<fs::path> duplicates;
  for (const auto& [duplicate, original] : originals_) {
    if (original == path) duplicates.push_back(duplicate);
  }
  return duplicates;
}

bool PackageSet::IsMember(const fs::path& path) const {
  const size_t hash = HashPath(path);
  return whole_members_.contains(hash) || partial_members_.contains(hash) ||
         (parent_ != nullptr && parent_->IsMember(path));
}

bool PackageSet::IsWholeMember(const fs::path& path) const {
  return whole_members_.contains(HashPath(path)) || (parent_ != nullptr && parent_->IsWholeMember(path));
}

bool PackageSet::IsNamedLikeSegment(const fs::path& path) const {
  return segment_patterns_.contains(RemoveSegmentNumber(path.lexically_normal())) ||
         (parent_ != nullptr && parent_->IsNamedLikeSegment(path));
}

}  // namespace stripecast
