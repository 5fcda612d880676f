#include "headend/catalog/title_details.h"

#include <absl/strings/escaping.h>

#include "base/quote.h"
#include "media/media_description.pb.h"
#include "protocol/auxiliary_kinds.h"
#include "protocol/replica_reader.h"

namespace stripecast {
namespace {

Task<proto::MediaDescription> FetchDescription(const CatalogContext& context, const proto::TitleLocation& title,
                                               uint32_t track) {
  Result<Buffer> bytes = MakeError(ErrorCode::kUnavailable, "its track has no replica; add it again");
  for (const proto::ReplicaLocation& location : title.replicas()) {
    const GroupView* group = context.cluster.FindGroup(location.replica().group());
    if (location.replica().track() != track || group == nullptr || !IsValidLocation(location)) continue;
    ReplicaReader reader(context.loop, context.headend.rpc_client, location);
    for (SlotIndex slot = 0; slot < location.replica().group_size(); ++slot) {
      if (HasSlot(group->GetFaultySlots(), slot)) reader.AvoidSlot(slot);
    }
    bytes = co_await reader.FetchManifest(GetStorageInfo(title.title(), track).manifest_sha256());
    if (bytes) break;
  }
  if (!bytes) co_return ForwardError(bytes);
  const Result<Manifest> manifest = Manifest::Parse(bytes->span());
  proto::MediaDescription description;
  if (!manifest || !description.ParseFromString(manifest->media_description))
    co_return MakeError(ErrorCode::kDataLoss, "its manifest is malformed");
  co_return description;
}

Json DescribeChapters(const proto::ChapterList& list) {
  Json chapters = Json::array();
  for (const proto::ChapterList::Chapter& chapter : list.chapters()) {
    chapters.push_back({{"start_s", ToSeconds(Duration(chapter.start_us()))},
                        {"end_s", ToSeconds(Duration(chapter.end_us()))},
                        {"title", chapter.title()}});
  }
  return {{"chapters", std::move(chapters)}};
}

Json DescribePoster(const proto::TitleInfo& title, const proto::Attachment& poster) {
  return {{"poster_id", FormatPosterId(title)},
          {"content_type", poster.content_type()},
          {"content_base64", absl::Base64Escape(poster.content())}};
}

}  // namespace

Task<> ReplyWithTitleDetail(const CatalogContext& context, ApiCall call, proto::TitleLocation title,
                            proto::TrackInfo::Kind kind) {
  const std::string name = QuoteText(title.title().name());
  const std::optional<uint32_t> track = FindAuxiliaryTrack(title.title(), kind);
  if (!track) {
    co_return MakeError(ErrorCode::kNotFound, "{0} has no {1}; add it with `stripecast tracks add --{1} FILE`", name,
                        GetKindName(kind));
  }
  const auto description = co_await FetchDescription(context, title, *track);
  // A node's kNotFound must not pass for a title without such a track.
  if (!description) {
    co_return MakeError(ErrorCode::kUnavailable, "cannot read the {} of {}: {}", GetKindName(kind), name,
                        description.error().message);
  }
  if (kind == proto::TrackInfo::METADATA) call.ReplyWithJsonText(description->metadata().content());
  if (kind == proto::TrackInfo::POSTER) call.Reply(DescribePoster(title.title(), description->poster()));
  if (kind == proto::TrackInfo::CHAPTERS) call.Reply(DescribeChapters(description->chapter_list()));
  co_return {};
}

}  // namespace stripecast
