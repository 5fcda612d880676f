#pragma once

#include <filesystem>

#include "ingest/title_client.h"
#include "protocol/revocation_list.pb.h"

// The file that `export --backup` writes and `ingest` restores. See docs/formats/backup.md.
namespace stripecast {

constexpr std::string_view kBackupExtension = ".stripecast";

// Returns the start of a backup. With an empty `title`, it is a whole backup of only the revocations.
std::string WriteBackupHeader(const proto::TitleInfo& title, const proto::RevocationList& revocations,
                              const std::optional<proto::TitleRights>& window = std::nullopt);
// Returns the bytes that precede the units of each track or interleaved rendition.
std::string WritePartHeader(const Manifest& manifest);

bool IsBackupFile(const std::filesystem::path& path);
// The result has no rendition for a backup of only the revocations.
Result<proto::TitleInfo> ReadBackupTitle(const std::filesystem::path& path);
Result<proto::RevocationList> ReadBackupRevocations(const std::filesystem::path& path);
Result<std::optional<proto::TitleRights>> ReadBackupWindow(const std::filesystem::path& path);
// The source verifies each unit, and yields the units, times and description that the exported part had.
// `position` is an index in ListCurrentParts.
Result<std::unique_ptr<UnitSource>> OpenBackupPart(const std::filesystem::path& path, size_t position);

}  // namespace stripecast
