#pragma once

#include <filesystem>

#include "ingest/title_client.h"

// The file that `export --backup` writes and `ingest` restores. See docs/formats/backup.md.
namespace stripecast {

constexpr std::string_view kBackupExtension = ".stripecast";

// Returns the bytes that precede the units of `rendition`.
std::string WriteBackupHeader(const proto::TitleInfo& title, uint32_t rendition, const Manifest& manifest);

bool IsBackupFile(const std::filesystem::path& path);
Result<proto::TitleInfo> ReadBackupTitle(const std::filesystem::path& path);
// The source verifies each unit, and yields the units, times and description that the exported rendition had.
Result<std::unique_ptr<UnitSource>> OpenBackupRendition(const std::filesystem::path& path, int rendition);

}  // namespace stripecast
