#pragma once

#include <map>
#include <set>
#include <unordered_set>

#include "media/demux/package/package.h"

namespace stripecast {

// The packages among some files, and the files that belong to them. It keeps hashes instead of segment lists, so that
// its memory is small beside that of one package.
class PackageSet {
 public:
  // `parent` has the packages of the enclosing directories, whose files may be among `files`. It may be null, and must
  // outlive the set.
  PackageSet(std::span<const std::string> files, const PackageSet* parent);

  // Returns false for a playlist of another package, and for a duplicate.
  [[nodiscard]] bool IsPackage(const std::filesystem::path& path) const;
  // If `path` is a second manifest for the same video, with no file of its own, returns the first. That
  // includes the manifest of a clip in a subdirectory, if the first joins such clips.
  [[nodiscard]] std::optional<std::filesystem::path> FindOriginal(const std::filesystem::path& path) const;
  // Returns the manifests of this set for which FindOriginal returns `path`.
  [[nodiscard]] std::vector<std::filesystem::path> ListDuplicates(const std::filesystem::path& path) const;
  [[nodiscard]] bool IsMember(const std::filesystem::path& path) const;
  // Returns whether some manifest lists all of the file at `path`, apart from its index.
  [[nodiscard]] bool IsWholeMember(const std::filesystem::path& path) const;
  [[nodiscard]] bool IsNamedLikeSegment(const std::filesystem::path& path) const;

 private:
  // Identifies the frames of a video track.
  struct VideoFingerprint {
    size_t segments_hash = 0;   // Of the byte ranges and their times.
    size_t files_hash = 0;      // Of the sequence of files.
    bool is_sequential = true;  // It has one part, whose ranges do not go back in a file.
    Duration duration{};
  };

  struct Summary {
    std::filesystem::path path;
    bool is_valid = false;
    size_t file_count = 0;
    bool lists_whole_files = true;
    std::vector<size_t> media_file_hashes;  // Sorted; without playlists.
    std::vector<VideoFingerprint> videos;
    std::vector<VideoFingerprint> video_parts;
  };

  static VideoFingerprint ComputeFingerprint(std::span<const InputPart> parts);
  static bool IsDuplicate(const Summary& package, const Summary& original);
  Summary AddPackage(const std::filesystem::path& path, const Package& package);
  [[nodiscard]] const Summary* FindOriginal(const Summary& package) const;

  const PackageSet* parent_;
  std::vector<Summary> packages_;
  std::set<std::filesystem::path> package_paths_;
  std::map<std::filesystem::path, std::filesystem::path> originals_;  // By duplicate.
  std::unordered_set<size_t> whole_members_;
  std::unordered_set<size_t> partial_members_;
  std::set<std::filesystem::path> segment_patterns_;
};

}  // namespace stripecast
