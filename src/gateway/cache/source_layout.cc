#include "gateway/cache/source_layout.h"

#include <numeric>

#include "protocol/group_config.h"

namespace stripecast {
namespace {

// A transfer without progress for this time is given up. The node may be reading the manifest from its disk.
constexpr Duration kProgressTimeout = 3s;
constexpr Duration kCheckInterval = 100ms;

Task<Buffer> ReceiveMetadata(GroupClient& group, SlotIndex slot, proto::TransferRequest request) {
  NodeLink& link = group.GetLink(slot);
  std::optional<NodeLink::Transfer> transfer;
  std::unique_ptr<Timer> timer;
  size_t received_length = 0;
  TimePoint progress_time = group.loop().Now();
  const auto result = CallAsync<Buffer>([&](auto done) {
    transfer.emplace(link, std::move(request), done);
    timer = group.loop().CreateTimer([&, done]() mutable {
      const TimePoint now = group.loop().Now();
      if (std::exchange(received_length, transfer->received_length()) < received_length) progress_time = now;
      link.Probe();
      if (!link.IsSilent() && now < progress_time + kProgressTimeout) return timer->StartAfter(kCheckInterval);
      done(Result<Buffer>(MakeError(ErrorCode::kUnavailable, "slot {} does not send the manifest", slot)));
    });
  });
  timer->StartAfter(kCheckInterval);
  co_return co_await result;
}

template <typename Message>
Task<Message> FetchMetadata(std::shared_ptr<GroupClient> group, std::string ticket, std::string track) {
  proto::TransferRequest request;
  request.set_ticket(std::move(ticket));
  request.set_track(std::move(track));
  const uint32_t group_size = group->config().slots_size();
  const uint64_t first_slot = group->loop().GenerateRandom() % group_size;
  Error error{ErrorCode::kUnavailable, fmt::format("no node of group {} is reachable", group->config().group())};
  for (uint32_t index = 0; index < group_size; ++index) {
    const SlotIndex slot = (first_slot + index) % group_size;
    if (HasSlot(group->GetUnreachableSlots(), slot)) continue;
    const Result<Buffer> bytes = co_await ReceiveMetadata(*group, slot, request);
    Message message;
    if (bytes && ParseMessage(bytes->span(), message)) co_return message;
    if (!bytes && error.code == ErrorCode::kUnavailable) error = bytes.error();
  }
  co_return std::unexpected(error);
}

}  // namespace

Task<SourceLayout> FetchSourceLayout(std::shared_ptr<GroupClient> group, std::string ticket, TitleId title,
                                     std::string track) {
  const auto message = co_await FetchMetadata<proto::TrackManifest>(group, std::move(ticket), track);
  if (!message) co_return ForwardError(message);
  auto manifest = Manifest::Parse(AsBytes(message->manifest()));
  if (!manifest) co_return ForwardError(manifest);
  SourceLayout layout{.track = std::move(track),
                      .content_id = {title, ComputeChecksum(AsBytes(message->manifest()))},
                      .map = {GetErasureScheme(group->config()), message->seed(), manifest->unit_count()},
                      .length = std::accumulate(manifest->unit_lengths.begin(), manifest->unit_lengths.end(), 0UL)};
  layout.manifest = std::move(*manifest);
  co_return layout;
}

Task<proto::TitleInfo> FetchTitleInfo(std::shared_ptr<GroupClient> group, std::string ticket) {
  return FetchMetadata<proto::TitleInfo>(std::move(group), std::move(ticket), "");
}

}  // namespace stripecast
