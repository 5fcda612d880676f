#include "node/http/unit_exchange.h"

#include "auth/credentials.h"
#include "auth/ticket_renditions.h"
#include "auth/track_mask.h"
#include "packaging/segmenter/unit_packaging.h"

namespace stripecast {
namespace {

// Packaged audio takes little of the link, but needs the read or the chain of its whole unit unless a cache has that.
constexpr double kPackagedAudioCostShare = 0.5;

// A failure to get the data is final only if the store knows the data to be lost.
Error ClassifyDataError(const Error& error, bool is_lost) {
  return {is_lost ? ErrorCode::kDataLoss : ErrorCode::kUnavailable, error.message};
}

}  // namespace

class UnitExchange::Delivery final : public UnitDelivery {
 public:
  Delivery(UnitExchange& exchange, const Stream& stream, const UnitPlan& plan, size_t end_offset)
      : UnitDelivery(stream, exchange.request_.unit, plan, exchange.urgency_.GetPriority(exchange.loop_.Now()),
                     end_offset),
        exchange_(exchange) {}

 private:
  [[nodiscard]] uint32_t GetMirrorLevel() const override {
    return exchange_.context_.store.GetUsableMirrorLevel(*exchange_.stream_->replica, exchange_.request_.unit);
  }
  std::optional<Payload> ConvertData(Payload payload) override {
    return exchange_.media_ ? exchange_.PackageUnit(payload.data) : payload;
  }
  void SendSlice(Buffer slice) override { exchange_.SendSlice(std::move(slice)); }
  void SendFailure(const Error& error, bool is_lost) override { exchange_.Fail(ClassifyDataError(error, is_lost)); }

  UnitExchange& exchange_;
};

UnitExchange::UnitExchange(const Peer& peer, UnitRequest request, bool is_head_request)
    : peer_(peer),
      context_(peer.context.delivery),
      loop_(context_.node.runtime.loop),
      request_(std::move(request)),
      is_head_request_(is_head_request),
      own_slot_(context_.membership.GetSlot()),
      urgency_{.arrival_time = loop_.Now(), .deadline = request_.deadline},
      update_timer_(loop_.CreateTimer([this] { Update(); })) {}

UnitExchange::~UnitExchange() = default;

void UnitExchange::Start() {
  if (const auto authorized = Authorize(); !authorized) return Fail(authorized.error());
  update_timer_->StartAfter(kExcessCheckInterval);
  context_.positions.CheckArchivedUnitFence(
      ticket_, lifetime_.Bind([this](const Result<>& checked) { checked ? LoadReplica() : Fail(checked.error()); }));
}

Result<> UnitExchange::Authorize() {
  auto ticket = VerifyTicket(context_.node.keys, request_.ticket, loop_.GetWallTime());
  if (!ticket) return ForwardError(ticket);
  signed_ticket_ = std::move(*ticket);
  if (peer_.requester == Requester::kPlayer ? signed_ticket_.delivery() != proto::Ticket::DIRECT
                                            : !IsAdaptive(signed_ticket_)) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "the ticket has the delivery {}; admit the stream with \"delivery\": \"direct\"",
                     proto::Ticket::Delivery_Name(signed_ticket_.delivery()));
  }
  if (auto selected = SelectReplica(); !selected) return selected;
  if (auto checked = CheckAccess(); !checked) return checked;

  // All tickets of a stream may be valid at once, so they share one budget, under an epoch that no ticket has.
  const TimePoint now = urgency_.arrival_time;
  const auto budget = context_.session_budgets.GetBudget({StreamId{ticket_.stream_id()}, 0}, now);
  if (auto charged = budget->ChargeMessage(now); !charged) return charged;
  auto lease = peer_.context.streams.BeginRequest(ticket_);
  if (!lease) return ForwardError(lease);
  lease_ = std::move(*lease);
  urgency_.admission_time = ticket_.admission_unix_us();
  if (!request_.deadline && !is_head_request_) urgency_.demotion_end_time = now + budget->ChargeSeek(now);
  return {};
}

Result<> UnitExchange::SelectReplica() {
  if (HasTracks(signed_ticket_)) {
    ticket_ = signed_ticket_;
    const auto track = peer_.context.tracks.FindTrack(ticket_, request_.track);
    if (!track) {
      // The loss of the slot explains a missing marker, and a fence explains a deleted copy.
      const Result<> checked = CheckAccess();
      return std::unexpected(checked ? track.error() : checked.error());
    }
    replica_id_ = track->replica;
    is_video_ = track->is_video;
    return {};
  }
  std::optional<proto::Ticket> selected;
  if (const auto* name = std::get_if<RenditionName>(&request_.track))
    selected = SelectRendition(signed_ticket_, name->rendition);
  if (const auto* name = std::get_if<PackagedTrackName>(&request_.track)) {
    selected = SelectRendition(signed_ticket_, name->rendition);
    is_video_ = name->track == kVideoTrack;
  }
  if (!selected)
    return MakeError(ErrorCode::kPermissionDenied, "the ticket does not cover track {}",
                     FormatTrackName(request_.track));
  ticket_ = std::move(*selected);
  replica_id_ = ReplicaId{ticket_.replica_id()};
  return {};
}

Result<> UnitExchange::CheckAccess() const {
  if (loop_.GetWallTime() > WallTime(std::chrono::seconds(ticket_.expiry_unix_s())))
    return MakeError(ErrorCode::kUnauthenticated, "the ticket expired during the request; renew it");
  const Membership& membership = context_.membership;
  if (!own_slot_ || membership.GetSlot() != own_slot_ || membership.GetGroupConfig().group() != ticket_.group())
    return MakeError(ErrorCode::kUnavailable, "this node holds no slot of group {}", ticket_.group());
  if (auto checked = context_.positions.CheckUnitFence(ticket_); !checked) return checked;
  if (peer_.requester != Requester::kPlayer) return {};  // A gateway has its own lease from a read quorum.
  if (context_.positions.HasRestoredLog())
    return MakeError(ErrorCode::kUnavailable, "this node was restored from a backup, and is catching up");
  return context_.positions.CheckLease();
}

void UnitExchange::LoadReplica() {
  const ReplicaId id = replica_id_;
  context_.store.LoadReplica(id, lifetime_.Bind([this, id](const Result<ReplicaHandle>& replica) {
    if (!replica) {
      const Error& error = replica.error();
      const bool is_deleted = error.code == ErrorCode::kNotFound;
      return Fail(is_deleted ? error : ClassifyDataError(error, context_.store.IsLost(id, std::nullopt)));
    }
    if (const auto started = StartDelivery(*replica); !started) Fail(started.error());
  }));
}

Result<> UnitExchange::StartDelivery(const ReplicaHandle& replica) {
  if (auto checked = CheckAccess(); !checked) return checked;
  auto plan = PlanUnit(*replica);
  if (!plan) return ForwardError(plan);
  if (auto loaded = LoadPackager(replica); !loaded) return loaded;
  const Manifest& manifest = replica->manifest;
  head_.entity_tag = fmt::format("\"{:016x}{}\"", manifest.unit_checksums[request_.unit],
                                 media_ ? "-" + FormatTrackName(request_.track) : "");
  if (request_.range_condition.value_or(head_.entity_tag) != head_.entity_tag) request_.range.reset();
  // The length of a packaged unit is known only after its read.
  std::optional<BodyRange> range = media_ ? BodyRange{0, SIZE_MAX} : ResolveRange(manifest.unit_lengths[request_.unit]);
  if (!range) return {};
  if (is_head_request_ && !media_) {
    SendSlice({});
    return {};
  }

  context_.positions.RecordUse(lease_.attachment_id, signed_ticket_);
  // A download has no playhead, and must not count in the forecast.
  if (!is_head_request_ && ticket_.delivery() != proto::Ticket::DOWNLOAD) RecordRequest(replica);
  // Admission has reserved a reconstruction only at the planned sender.
  if (plan->sender != own_slot_ || is_head_request_) urgency_.demotion_end_time = TimePoint::max();
  plan->offset = range->begin;
  if (peer_.requester == Requester::kPlayer) {
    peer_.flow.LearnExpectedRate();
    if (is_video_) peer_.flow.SetCongestedRate(replica->bytes_per_second);
  }
  stream_.emplace(context_, ticket_, replica, peer_.flow, media_ && !is_video_ ? kPackagedAudioCostShare : 1);
  delivery_ = std::make_unique<Delivery>(*this, *stream_, *plan, range->end);
  Update();
  return {};
}

Result<> UnitExchange::LoadPackager(const ReplicaHandle& replica) {
  const auto* name = std::get_if<PackagedTrackName>(&request_.track);
  if (name == nullptr) return {};
  auto media = peer_.context.tracker.GetMedia(replica);
  if (!media) return std::unexpected(Error{ErrorCode::kNotFound, media.error().message});
  if ((*media)->IsTransportStream())
    return MakeError(ErrorCode::kNotFound, "rendition {} is MPEG-TS, whose tracks only a gateway serves",
                     name->rendition);
  if (name->track >= (*media)->track_count()) {
    return MakeError(ErrorCode::kNotFound, "there is no track {}: rendition {} has {} tracks", name->track,
                     name->rendition, (*media)->track_count());
  }
  media_ = std::move(*media);
  return {};
}

RequestTracker::Request UnitExchange::MakeTrackerRequest(const ReplicaHandle& replica) const {
  return {.ticket = ticket_,
          .replica = replica,
          .unit = request_.unit,
          .is_video = is_video_,
          .deadline = request_.deadline,
          .is_from_player = peer_.requester == Requester::kPlayer};
}

void UnitExchange::RecordRequest(const ReplicaHandle& replica) {
  const RequestTracker::Decision decision = peer_.context.tracker.RecordRequest(MakeTrackerRequest(replica));
  urgency_.arrival_time = decision.first_arrival_time.value_or(urgency_.arrival_time);
  if (request_.deadline && decision.min_arrival_time != TimePoint::max()) {
    urgency_.min_deadline = decision.min_arrival_time + kMinRequestDeadline;
  } else {
    urgency_.demotion_end_time = std::max(urgency_.demotion_end_time, decision.min_arrival_time);
  }
  head_.start_delay = decision.start_delay;
  if (decision.new_phase) context_.positions.RecordPhase(lease_.attachment_id, *decision.new_phase);
}

std::optional<BodyRange> UnitExchange::ResolveRange(size_t unit_length) {
  head_.unit_length = unit_length;
  if (!request_.range) return BodyRange{0, unit_length};
  head_.range = request_.range->Resolve(unit_length);
  if (head_.range) return head_.range;
  Complete();
  peer_.responder.RejectRange(
      {ErrorCode::kInvalidArgument,
       fmt::format("the Range selects none of the {} bytes of unit {}", unit_length, request_.unit)},
      unit_length);
  return std::nullopt;
}

std::optional<UnitDelivery::Payload> UnitExchange::PackageUnit(const Buffer& data) {
  if (state_ == State::kEnded) return std::nullopt;
  const auto parts = PackageMp4Unit(*media_, std::get<PackagedTrackName>(request_.track), request_.unit, data);
  if (!parts) {
    Fail({ErrorCode::kInternal, parts.error().message});
    return std::nullopt;
  }
  Buffer packaged = Buffer::Concatenate(*parts);
  const std::optional<BodyRange> range = ResolveRange(packaged.size());
  if (range && is_head_request_) SendSlice({});
  if (!range || is_head_request_) return std::nullopt;
  return UnitDelivery::Payload{std::move(packaged), range->begin, range->end};
}

Result<UnitPlan> UnitExchange::PlanUnit(const ReplicaLayout& replica) const {
  const UnitIndex unit = request_.unit;
  if (unit >= replica.map.unit_count) {
    return MakeError(ErrorCode::kNotFound, "there is no unit {}: track {} has {} units", unit,
                     FormatTrackName(request_.track), replica.map.unit_count);
  }
  const ErasureScheme scheme = replica.map.scheme;
  if (request_.avoided_slots > scheme.GetAllSlots() || !scheme.CanTolerate(request_.avoided_slots)) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid avoid={}: expected a mask of at most {} of the {} slots",
                     request_.avoided_slots, scheme.parity_count(), scheme.group_size());
  }
  const SlotIndex holder = replica.map.GetSlot(PieceId::ForUnit(unit));
  if (holder != own_slot_ && (request_.avoided_slots & GetSlotBit(holder)) == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "slot {} holds unit {}: request it there, or here with avoid={}",
                     holder, unit, GetSlotBit(holder));
  }
  proto::Schedule schedule;
  schedule.set_first_unit(unit);  // The client holds no XOR of earlier units.
  return UnitPlanner(ticket_, replica.map, replica.manifest.timeline, schedule)
      .PlanRequest(unit, /*is_reconstructed=*/holder != own_slot_, /*epoch=*/0, /*offset=*/0, request_.avoided_slots);
}

void UnitExchange::Update() {
  if (state_ == State::kEnded) {
    delivery_.reset();
    return stream_.reset();
  }
  if (const auto checked = CheckAccess(); !checked) return Fail(checked.error());
  update_timer_->StartAfter(kExcessCheckInterval);
  if (delivery_ && !delivery_->is_finished()) delivery_->Update(urgency_.GetPriority(loop_.Now()), SIZE_MAX);
}

void UnitExchange::SendSlice(Buffer slice) {
  if (state_ == State::kEnded) return;
  if (const auto checked = CheckAccess(); !checked) return Fail(checked.error());
  if (std::exchange(state_, State::kSending) == State::kPreparing) peer_.responder.StartUnit(head_);
  if (ticket_.delivery() == proto::Ticket::CDN) peer_.context.origin_byte_count += slice.size();
  peer_.responder.SendSlice(std::move(slice));
}

void UnitExchange::Fail(const Error& error) {
  if (state_ == State::kSending) peer_.responder.Abort(error);
  if (state_ == State::kPreparing) {
    if (stream_ && !is_head_request_) peer_.context.tracker.RecordFailure(MakeTrackerRequest(stream_->replica));
    peer_.responder.SendError(error);
  }
  Complete();
}

void UnitExchange::Complete() {
  state_ = State::kEnded;
  lease_ = {};
  lifetime_.Reset();
  update_timer_->StartAfter({});  // The delivery may be the caller, so Update destroys it.
}

}  // namespace stripecast
