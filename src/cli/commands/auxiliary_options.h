#pragma once

#include <CLI/CLI.hpp>

#include "cli/session/client_session.h"
#include "ingest/title_client.h"

namespace stripecast {

// The options of `ingest` and `tracks add` that give a title thumbnails, chapters, a poster and metadata.
class AuxiliaryOptions {
 public:
  void AddOptions(CLI::App& app);
  // Throws if a file is invalid. Call it once, before any other method and before any change of the cluster.
  void ReadFiles();

  [[nodiscard]] bool has_files() const { return !files_.empty(); }
  [[nodiscard]] std::vector<std::string> ListPaths() const;
  [[nodiscard]] bool generates_thumbnails() const { return generates_thumbnails_; }
  // Appends the tracks of the options to `request`. If `generates_thumbnails`, it first reads a rendition of the title.
  void AppendFiles(ClientSession& session, TitleClient& client, bool generates_thumbnails,
                   AddTracksRequest& request) const;

 private:
  bool generates_thumbnails_ = false;
  std::optional<std::string> chapters_path_;
  std::optional<std::string> poster_path_;
  std::optional<std::string> metadata_path_;
  std::vector<AddedFile> files_;
};

// Returns the file from which the options make the title's track of `kind`, which is CHAPTERS, POSTER or METADATA.
std::string ExportAuxiliaryFile(ClientSession& session, const std::string& title_name, proto::TrackInfo::Kind kind);

}  // namespace stripecast
