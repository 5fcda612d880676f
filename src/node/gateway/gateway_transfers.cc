#include "node/gateway/gateway_transfers.h"

#include "auth/credentials.h"
#include "auth/ticket_renditions.h"
#include "auth/track_mask.h"
#include "base/task_completion.h"
#include "rpc/error_info.h"

namespace stripecast {
namespace {

// Far above what the playbacks of one event loop have in progress at one node.
constexpr size_t kMaxTransferCount = 65536;

}  // namespace

class GatewayTransfers::Transfer final : private UnitResponder {
 public:
  Transfer(GatewayTransfers& owner, uint64_t id)
      : owner_(owner),
        delivery_(owner.context_.delivery),
        id_(id),
        peer_{owner.context_, UnitExchange::Requester::kGateway, *this, owner.flow_} {}

  void Start(const proto::TransferRequest& request) {
    if (!request.has_unit()) {
      metadata_load_.emplace(ReportCompletion(LoadMetadata(request), std::bind_front(&Transfer::SendMetadata, this)));
      return;
    }
    const std::optional<TrackName> track = ParseTrackName(request.track());
    if (!track) return SendError({ErrorCode::kNotFound, "the track's name is malformed"});
    UnitRequest unit_request{
        .ticket = request.ticket(), .track = *track, .unit = request.unit(), .avoided_slots = request.avoided_slots()};
    if (request.has_deadline_ms()) unit_request.deadline = request.deadline_ms() * 1ms;
    exchange_.emplace(peer_, std::move(unit_request), /*is_head_request=*/false).Start();
  }

  void Update() {
    if (exchange_ && !has_ended_) exchange_->Update();
  }

 private:
  Result<ReplicaId> FindReplica(const proto::Ticket& ticket, const std::string& track_name) const {
    const std::optional<TrackName> track = ParseTrackName(track_name);
    if (track && HasTracks(ticket)) {
      const auto found = owner_.context_.tracks.FindTrack(ticket, *track);
      return found ? Result<ReplicaId>(found->replica) : ForwardError(found);
    }
    const auto* name = track ? std::get_if<RenditionName>(&*track) : nullptr;
    if (const auto selected = name != nullptr ? SelectRendition(ticket, name->rendition) : std::nullopt)
      return ReplicaId{selected->replica_id()};
    return MakeError(ErrorCode::kNotFound, "the ticket does not cover the requested track");
  }

  // A gateway answers HEAD requests from it, so the stream need not have a reservation.
  Task<std::string> LoadMetadata(proto::TransferRequest request) {
    const auto ticket = VerifyTicket(delivery_.node.keys, request.ticket(), delivery_.node.runtime.loop.GetWallTime());
    if (!ticket) co_return ForwardError(ticket);
    const Result<> checked = delivery_.positions.CheckUnitFence(*ticket);
    if (!checked && checked.error().code != ErrorCode::kStaleTicket) co_return ForwardError(checked);
    admission_time_ = ticket->admission_unix_us();
    const auto id = request.track().empty() ? ReplicaId{ticket->replica_id()} : FindReplica(*ticket, request.track());
    if (!id) co_return ForwardError(id);
    const Result<ReplicaHandle> replica = co_await delivery_.store.LoadLayout(*id);
    if (!replica && delivery_.store.IsLost(*id, std::nullopt))
      co_return MakeError(ErrorCode::kDataLoss, "{}", replica.error().message);
    if (!replica) co_return ForwardError(replica);
    if (request.track().empty()) {
      if (!owner_.markers_.IsPlayable(*id))
        co_return MakeError(ErrorCode::kUnavailable, "replica {} has no marker here", FormatId(*id));
      co_return owner_.markers_.FindMarker(*id)->title().SerializeAsString();
    }
    proto::TrackManifest manifest;
    manifest.set_manifest((*replica)->manifest.Serialize());
    manifest.set_seed((*replica)->map.seed);
    co_return manifest.SerializeAsString();
  }

  void SendMetadata(const Result<std::string>& text) {
    if (!text) return SendError(text.error());
    const Buffer data = Buffer::CopyFrom(AsBytes(*text));
    length_ = data.size();
    EgressScheduler::TransferOptions options{
        .priority = {WorkClass::kStartup, delivery_.node.runtime.loop.Now(), admission_time_},
        .flow = &owner_.flow_,
        .max_slice_length = size_t{delivery_.node.options.delivery.slice_kib} << 10,
        .send_slice = [this, data](size_t offset, size_t length) { SendSlice(data.Slice(offset, length)); }};
    metadata_transfer_.emplace(delivery_.data_path.egress(), std::move(options)).AddBytes(length_);
  }

  void StartUnit(const UnitHead& head) override { length_ = head.unit_length; }

  void SendSlice(Buffer slice) override {
    proto::GatewayReply reply;
    reply.mutable_part()->set_id(id_);
    reply.mutable_part()->set_length(length_);
    sent_length_ += slice.size();
    owner_.channel_.Send(reply, std::move(slice));
    if (sent_length_ == length_) End();
  }

  void SendError(const Error& error) override {
    proto::GatewayReply reply;
    reply.mutable_part()->set_id(id_);
    EncodeError(error, *reply.mutable_part()->mutable_error());
    owner_.channel_.SendCoalesced(reply);
    delivery_.data_path.egress().RecordControlPacket(delivery_.node.runtime.loop.Now());
    End();
  }

  void Abort(const Error& error) override { SendError(error); }

  void End() {
    has_ended_ = true;
    if (exchange_) exchange_->Complete();
    delivery_.node.runtime.loop.Post(lifetime_.Bind([this] { owner_.CancelTransfer(id_); }));
  }

  GatewayTransfers& owner_;
  const DeliveryContext& delivery_;
  uint64_t id_;
  UnitExchange::Peer peer_;
  AdmissionTime admission_time_ = 0;
  size_t length_ = 0;
  size_t sent_length_ = 0;
  bool has_ended_ = false;
  std::optional<UnitExchange> exchange_;
  std::optional<EgressScheduler::Transfer> metadata_transfer_;
  std::optional<Task<>> metadata_load_;
  Lifetime lifetime_;
};

GatewayTransfers::GatewayTransfers(RequestContext& context, const MarkerLog& markers, Channel& channel)
    : context_(context),
      markers_(markers),
      channel_(channel),
      flow_(context.delivery.data_path.egress(), channel, /*is_peer=*/false) {
  flow_.SetDelayHandler([this] {
    for (const auto& [id, transfer] : transfers_) transfer->Update();
  });
}

GatewayTransfers::~GatewayTransfers() = default;

void GatewayTransfers::StartTransfer(const proto::TransferRequest& request) {
  if (transfers_.size() == kMaxTransferCount) return;  // The gateway asks another node.
  (transfers_[request.id()] = std::make_unique<Transfer>(*this, request.id()))->Start(request);
}

void GatewayTransfers::CancelTransfer(uint64_t id) { transfers_.erase(id); }

}  // namespace stripecast
