#include "node/membership/membership_files.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace stripecast {
namespace {

constexpr const char* kIdentityCopyPath = "identity.copy";
constexpr const char* kGroupConfigPath = "group.config";
constexpr int kFormatVersion = 1;
constexpr Duration kWriteRetryDelay = 5s;

// Covers every other member of `identity`.
std::string ComputeIdentityChecksum(nlohmann::json identity) {
  identity.erase("checksum");
  return fmt::format("{:016x}", ComputeChecksum(AsBytes(identity.dump())));
}

std::string FormatIdentity(const std::string& cluster_id, NodeId id) {
  nlohmann::json identity = {{"format_version", kFormatVersion}, {"cluster_id", cluster_id}, {"node_id", FormatId(id)}};
  identity["checksum"] = ComputeIdentityChecksum(identity);
  return identity.dump(2) + "\n";
}

// Empty if the file is unreadable.
std::string_view GetText(const Result<Buffer>& file) { return file ? AsText(file->span()) : ""; }

bool HasValidChecksum(std::string_view text) {
  const auto identity = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  return identity.is_object() && identity.contains("checksum") &&
         identity["checksum"] == ComputeIdentityChecksum(identity);
}

Result<NodeId> ParseIdentity(std::string_view text, const std::string& expected_cluster_id) {
  try {
    const auto identity = nlohmann::json::parse(text);
    if (identity.contains("checksum") && !HasValidChecksum(text)) {
      return MakeError(ErrorCode::kDataLoss, "{} is damaged (its checksum differs); remove it to rejoin as a new disk",
                       kIdentityPath);
    }
    if (const int version = identity.at("format_version"); version != kFormatVersion) {
      return MakeError(ErrorCode::kFailedPrecondition,
                       "{} has format_version {}, but this program reads {}; upgrade it", kIdentityPath, version,
                       kFormatVersion);
    }
    if (const std::string cluster_id = identity.at("cluster_id"); cluster_id != expected_cluster_id) {
      return MakeError(ErrorCode::kFailedPrecondition,
                       "the disk belongs to cluster {}, not {}; correct data_directory or key_file", cluster_id,
                       expected_cluster_id);
    }
    return ParseId<NodeId>(identity.at("node_id").get<std::string>());
  } catch (const nlohmann::json::exception& error) {
    return MakeError(ErrorCode::kDataLoss, "{} is damaged ({}); remove it to rejoin as a new disk", kIdentityPath,
                     error.what());
  }
}

std::string FormatConfigHeader(std::string_view body) {
  return fmt::format("stripecast-group {} {:016x}\n", kFormatVersion, ComputeChecksum(AsBytes(body)));
}

// Replaces the file `path` unless it has `text`. It ignores errors, because a node also starts on a full disk.
void RestoreFile(Disk& disk, const std::string& path, const Result<Buffer>& file, const std::string& text,
                 Callback<> done) {
  if (GetText(file) == text) return done();
  ReplaceFile(disk, path, Buffer::CopyFrom(AsBytes(text)), [done = std::move(done)](const Result<>& written) mutable {
    if (!written) spdlog::warn("{}", written.error().message);
    done();
  });
}

void ChooseIdentity(Disk& disk, const std::string& cluster_id, const Result<Buffer>& file, const Result<Buffer>& copy,
                    Completion<NodeId> done) {
  const bool uses_copy = !HasValidChecksum(GetText(file)) && HasValidChecksum(GetText(copy));
  if (uses_copy) spdlog::warn("{} is damaged; restoring it from {}", kIdentityPath, kIdentityCopyPath);
  if (!uses_copy && !file) return done(ForwardError(file));
  const Result<NodeId> id = ParseIdentity(GetText(uses_copy ? copy : file), cluster_id);
  if (!id) return done(id);
  const std::string text = FormatIdentity(cluster_id, *id);
  RestoreFile(disk, kIdentityPath, file, text, [&disk, copy, text, id, done = std::move(done)]() mutable {
    RestoreFile(disk, kIdentityCopyPath, copy, text, [id, done = std::move(done)]() mutable { done(id); });
  });
}

}  // namespace

void LoadIdentity(Disk& disk, const std::string& cluster_id, NodeId new_id, Completion<NodeId> done) {
  disk.ReadFile(kIdentityPath, [&disk, cluster_id, new_id, done = std::move(done)](const Result<Buffer>& file) mutable {
    if (!file && file.error().code == ErrorCode::kNotFound) {
      const Buffer content = Buffer::CopyFrom(AsBytes(FormatIdentity(cluster_id, new_id)));
      return ReplaceFile(disk, kIdentityPath, content,
                         [&disk, cluster_id, content, done = std::move(done)](const Result<>& written) mutable {
                           if (!written) return done(ForwardError(written));
                           ChooseIdentity(disk, cluster_id, content, Buffer(), std::move(done));
                         });
    }
    disk.ReadFile(kIdentityCopyPath,
                  [&disk, cluster_id, file, done = std::move(done)](const Result<Buffer>& copy) mutable {
                    ChooseIdentity(disk, cluster_id, file, copy, std::move(done));
                  });
  });
}

void CheckIdentity(Disk& disk, const std::string& cluster_id, NodeId expected_id, Completion<> done) {
  disk.ReadFile(kIdentityPath, [cluster_id, expected_id, done = std::move(done)](const Result<Buffer>& file) mutable {
    if (!file) return done(ForwardError(file));
    if (ParseIdentity(AsText(file->span()), cluster_id) == expected_id) return done({});
    done(MakeError(ErrorCode::kDataLoss, "{} no longer has node_id {}", kIdentityPath, FormatId(expected_id)));
  });
}

void LoadGroupConfig(Disk& disk, Callback<proto::GroupConfig> done) {
  disk.ReadFile(kGroupConfigPath, [done = std::move(done)](const Result<Buffer>& file) mutable {
    if (!file && file.error().code == ErrorCode::kNotFound) return done({});
    const std::string_view content = file ? AsText(file->span()) : "";
    const std::string body(content.substr(content.find('\n') + 1));
    proto::GroupConfig config;
    if (content.starts_with(FormatConfigHeader(body)) && config.ParseFromString(body)) return done(std::move(config));
    spdlog::warn("{} is unreadable or damaged; waiting for a head-end to send it", kGroupConfigPath);
    done({});
  });
}

GroupConfigWriter::GroupConfigWriter(EventLoop& loop, Disk& disk)
    : disk_(disk), retry_timer_(loop.CreateTimer([this] { WritePendingContent(); })) {}

void GroupConfigWriter::SaveConfig(const proto::GroupConfig& config) {
  const std::string body = config.SerializeAsString();
  pending_content_ = Buffer::CopyFrom(AsBytes(FormatConfigHeader(body) + body));
  WritePendingContent();
}

void GroupConfigWriter::WritePendingContent() {
  if (is_writing_ || !pending_content_) return;
  is_writing_ = true;
  const Buffer content = *std::exchange(pending_content_, std::nullopt);
  ReplaceFile(disk_, kGroupConfigPath, content, lifetime_.Bind([this, content](const Result<>& written) {
    is_writing_ = false;
    if (written) return WritePendingContent();
    spdlog::warn("cannot write {}: {}", kGroupConfigPath, written.error().message);
    if (!pending_content_) pending_content_ = content;
    retry_timer_->StartAfter(kWriteRetryDelay);
  }));
}

}  // namespace stripecast
