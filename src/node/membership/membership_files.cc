#include "node/membership/membership_files.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace stripecast {
namespace {

constexpr const char* kIdentityPath = "identity.json";
constexpr const char* kGroupConfigPath = "group.config";
constexpr int kFormatVersion = 1;
constexpr Duration kWriteRetryDelay = 5s;

Result<NodeId> ParseIdentity(std::string_view text, const std::string& expected_cluster_id) {
  try {
    const auto identity = nlohmann::json::parse(text);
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

}  // namespace

void LoadIdentity(Disk& disk, const std::string& cluster_id, NodeId new_id, Completion<NodeId> done) {
  disk.ReadFile(kIdentityPath, [&disk, cluster_id, new_id, done = std::move(done)](const Result<Buffer>& file) mutable {
    if (file) return done(ParseIdentity(AsText(file->span()), cluster_id));
    if (file.error().code != ErrorCode::kNotFound) return done(ForwardError(file));
    const nlohmann::json identity = {
        {"format_version", kFormatVersion}, {"cluster_id", cluster_id}, {"node_id", FormatId(new_id)}};
    ReplaceFile(disk, kIdentityPath, Buffer::CopyFrom(AsBytes(identity.dump(2) + "\n")),
                [new_id, done = std::move(done)](const Result<>& written) mutable {
                  done(written ? Result<NodeId>(new_id) : ForwardError(written));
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
