#include "node/http/unit_exchange.h"

#include "auth/credentials.h"
#include "auth/ticket_renditions.h"

namespace stripecast {
namespace {

// A failure to get the data is final only if the store knows the data to be lost.
Error ClassifyDataError(const Error& error, bool is_lost) {
  return {is_lost ? ErrorCode::kDataLoss : ErrorCode::kUnavailable, error.message};
}

}  // namespace

class UnitExchange::Delivery final : public UnitDelivery {
 public:
  Delivery(UnitExchange& exchange, const Stream& stream, const UnitPlan& plan)
      : UnitDelivery(stream, exchange.request_.unit, plan, exchange.urgency_.GetPriority(exchange.loop_.Now()),
                     exchange.range_.end),
        exchange_(exchange) {}

 private:
  [[nodiscard]] uint32_t GetMirrorLevel() const override {
    return exchange_.context_.store.GetMirrorLevel(ReplicaId{exchange_.ticket_.replica_id()});
  }
  void SendSlice(Buffer slice) override { exchange_.SendSlice(std::move(slice)); }
  void SendFailure(const Error& error, bool is_lost) override { exchange_.Fail(ClassifyDataError(error, is_lost)); }

  UnitExchange& exchange_;
};

UnitExchange::UnitExchange(const Peer& peer, UnitRequest request, bool is_head_request)
    : peer_(peer),
      context_(peer.context),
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
  auto selected = SelectRendition(*ticket, request_.rendition);
  if (!selected)
    return MakeError(ErrorCode::kPermissionDenied, "the ticket does not cover rendition {}", request_.rendition);
  signed_ticket_ = std::move(*ticket);
  ticket_ = std::move(*selected);
  if (auto checked = CheckAccess(); !checked) return checked;

  // All tickets of a stream may be valid at once, so they share one budget, under an epoch that no ticket has.
  const TimePoint now = urgency_.arrival_time;
  const auto budget = context_.session_budgets.GetBudget({StreamId{ticket_.stream_id()}, 0, 0}, now);
  if (auto charged = budget->ChargeMessage(now); !charged) return charged;
  auto lease = peer_.streams.BeginRequest(ticket_);
  if (!lease) return ForwardError(lease);
  lease_ = std::move(*lease);
  urgency_.admission_time = ticket_.admission_unix_us();
  if (!request_.deadline && !is_head_request_) urgency_.demotion_end_time = now + budget->ChargeSeek(now);
  return {};
}

Result<> UnitExchange::CheckAccess() const {
  if (loop_.GetWallTime() > WallTime(std::chrono::seconds(ticket_.expiry_unix_s())))
    return MakeError(ErrorCode::kUnauthenticated, "the ticket expired during the request; renew it");
  const Membership& membership = context_.membership;
  if (!own_slot_ || membership.GetSlot() != own_slot_ || membership.GetGroupConfig().group() != ticket_.group())
    return MakeError(ErrorCode::kUnavailable, "this node holds no slot of group {}", ticket_.group());
  return context_.positions.CheckUnitFence(ticket_);
}

void UnitExchange::LoadReplica() {
  const ReplicaId id{ticket_.replica_id()};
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
  unit_length_ = replica->manifest.unit_lengths[request_.unit];
  const auto range = request_.range.value_or(RangeHeader{.first = 0}).Resolve(unit_length_);
  if (!range) {
    Complete();
    peer_.responder.SendError(
        {ErrorCode::kInvalidArgument,
         fmt::format("the Range selects none of the {} bytes of unit {}", unit_length_, request_.unit)},
        416, {{"content-range", fmt::format("bytes */{}", unit_length_)}});
    return {};
  }
  range_ = *range;
  if (is_head_request_) {
    SendSlice({});
    return {};
  }

  context_.positions.RecordUse(lease_.attachment_id, signed_ticket_);
  // Admission has reserved a reconstruction only at the planned sender.
  if (plan->sender != own_slot_) urgency_.demotion_end_time = TimePoint::max();
  plan->offset = range_.begin;
  peer_.flow.SetCongestedRate(replica->bytes_per_second);
  delivery_ = std::make_unique<Delivery>(*this, stream_.emplace(context_, ticket_, replica, peer_.flow), *plan);
  Update();
  return {};
}

Result<UnitPlan> UnitExchange::PlanUnit(const ReplicaLayout& replica) const {
  const UnitIndex unit = request_.unit;
  if (unit >= replica.map.unit_count) {
    return MakeError(ErrorCode::kNotFound, "there is no unit {}: rendition {} has {} units", unit, request_.rendition,
                     replica.map.unit_count);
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
  if (std::exchange(state_, State::kSending) == State::kPreparing) {
    StringMap headers;
    if (request_.range)
      headers["content-range"] = fmt::format("bytes {}-{}/{}", range_.begin, range_.end - 1, unit_length_);
    peer_.responder.StartUnit(request_.range ? 206 : 200, std::move(headers), range_.end - range_.begin);
  }
  peer_.responder.session().SendBodyPart(std::move(slice));
}

void UnitExchange::Fail(const Error& error) {
  if (state_ == State::kSending) peer_.responder.session().Abort();
  if (state_ == State::kPreparing) peer_.responder.SendError(error);
  Complete();
}

void UnitExchange::Complete() {
  state_ = State::kEnded;
  lease_ = {};
  lifetime_.Reset();
  update_timer_->StartAfter({});  // The delivery may be the caller, so Update destroys it.
}

}  // namespace stripecast
