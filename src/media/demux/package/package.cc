#include "media/demux/package/package.h"

#include "media/demux/package/package_builder.h"

namespace stripecast {

std::optional<Package> ReadPackage(const std::filesystem::path& manifest_path, MpdRules rules) {
  PackageBuilder builder(manifest_path.parent_path(), rules);
  const std::string text = builder.ReadManifest(manifest_path);
  if (text.contains("#EXT-X-")) {
    ReadHlsPackage(text, builder);
  } else if (text.contains("<MPD") || text.contains(":MPD")) {
    ReadDashPackage(text, builder);
  } else if (builder.package().validity) {
    return std::nullopt;
  }
  if (builder.package().renditions.empty()) builder.Fail("the manifest lists no video");
  return std::move(builder.package());
}

}  // namespace stripecast
