#include "node/positions/position_importer.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "base/hash.h"
#include "protocol/group_config.h"

namespace stripecast {
namespace {

constexpr Duration kPageTimeout = 10s;
constexpr Duration kRetryDelay = 200ms;
// A source that is restarting or catching up refuses requests for a shorter time.
constexpr Duration kMinFailureDuration = 15s;
constexpr double kLinkShare = 0.02;  // For each source.

// The end of a reservation in `group` must not end the stream's reservation in the importing group.
void ClearForeignReleases(GroupIndex group, proto::StreamPage& page) {
  for (proto::StreamRecord& record : *page.mutable_records()) {
    const proto::Ticket& ticket = record.ticket();
    if (ticket.resume_epoch() == 0 || (ticket.had_secondary_groups() && ticket.group() != group)) {
      record.clear_released_epoch();
    }
  }
}

}  // namespace

PositionImporter::PositionImporter(NodeContext context, PositionStore& store, Plan plan, Callback<> on_progress)
    : context_(context),
      store_(store),
      plan_(std::move(plan)),
      quorums_(GetQuorumPolicy(plan_.get_source_config())),
      on_progress_(std::move(on_progress)) {
  for (SlotIndex slot = 0; std::cmp_less(slot, plan_.get_source_config().slots_size()); ++slot) {
    if (HasSlot(plan_.skipped_slots, slot)) continue;
    sources_[slot].timer = context_.runtime.loop.CreateTimer([this, slot] { RequestPage(slot); });
    RequestPage(slot);
  }
}

uint32_t PositionImporter::CountCopiedSources() const { return std::popcount(copied_slots_); }

uint32_t PositionImporter::CountCurrentSources() const { return std::popcount(current_slots_); }

bool PositionImporter::CoversAllRecords() const {
  const uint32_t group_size = sources_.size() + std::popcount(plan_.skipped_slots);
  return group_size - std::popcount(covered_slots_) < quorums_.GetPositionCopyCount();
}

bool PositionImporter::IsComplete() const {
  if (quorums_.IsReadQuorum(current_slots_)) return true;
  return CountCopiedSources() == sources_.size() && (plan_.kind == Kind::kFormerHolder || CoversAllRecords());
}

std::string PositionImporter::DescribeFailure() const {
  for (const auto& [slot, source] : sources_) {
    if (!source.failure.empty()) return source.failure;
  }
  return {};
}

void PositionImporter::RequestPage(SlotIndex slot) {
  if (HasSlot(copied_slots_, slot) && IsComplete()) return;
  const proto::GroupConfig& config = plan_.get_source_config();
  proto::ScanStreams request;
  request.set_group_id(config.group_id());
  request.set_cursor(sources_[slot].cursor);
  request.set_requires_slot_records(HasSlot(copied_slots_, slot));
  request.set_requires_current(HasSlot(covered_slots_, slot));
  request.set_is_catch_up(plan_.kind != Kind::kOtherGroup);
  request.set_accepts_former_holder(plan_.kind == Kind::kFormerHolder);
  request.mutable_import_ids()->Add(plan_.import_ids.begin(), plan_.import_ids.end());
  request.set_max_age_ms(plan_.max_age / 1ms);
  context_.rpc_client.Call<proto::StreamPage>(config.slots(static_cast<int>(slot)).internal_address(), request,
                                              kPageTimeout,
                                              lifetime_.Bind([this, slot](Result<proto::StreamPage> page) {
                                                if (!page) return RetrySource(slot, page.error());
                                                ImportPage(slot, std::move(*page));
                                              }));
}

void PositionImporter::ImportPage(SlotIndex slot, proto::StreamPage page) {
  const double bytes_per_second = kLinkShare * context_.options.link_mbit * 1e6 / 8;
  const Duration delay = FromSeconds(static_cast<double>(page.ByteSizeLong()) / bytes_per_second);
  plan_.on_page(page);
  if (!page.is_current()) sources_[slot].has_stale_page = true;
  if (page.awaits_former_holder()) sources_[slot].awaits_former_holder = true;
  if (plan_.kind == Kind::kOtherGroup) {
    ClearForeignReleases(plan_.get_source_config().group(), page);
    // A drain that was cancelled and started again is another import, and so is the final pass of a removal.
    const proto::GroupConfig& source = plan_.get_source_config();
    const uint64_t pass_index = plan_.max_age < kPositionRetention ? 1 : 0;
    store_.log().AddImport(MixHash(MixHash(source.group_id(), source.drain_command()), pass_index));
  } else if (page.next_cursor() == 0) {
    for (const uint64_t import_id : page.import_ids()) store_.log().AddImport(import_id);
  }
  store_.ImportRecords(page, lifetime_.Bind([this, slot, delay, cursor = page.next_cursor()](const Result<>& imported) {
    if (!imported) return RetrySource(slot, imported.error());
    if (cursor == 0) return FinishSource(slot);
    sources_[slot].ClearFailure();
    sources_[slot].cursor = cursor;
    sources_[slot].timer->StartAfter(delay);
  }));
}

void PositionImporter::FinishSource(SlotIndex slot) {
  store_.log().Sync(lifetime_.Bind([this, slot](const Result<>& synced) {
    if (!synced) return RetrySource(slot, synced.error());
    sources_[slot].ClearFailure();
    copied_slots_ |= GetSlotBit(slot);
    if (!std::exchange(sources_[slot].awaits_former_holder, false)) covered_slots_ |= GetSlotBit(slot);
    sources_[slot].cursor = 0;
    if (std::exchange(sources_[slot].has_stale_page, false)) {
      sources_[slot].timer->StartAfter(kRetryDelay);  // It may catch up from a node that this one cannot reach.
    } else {
      current_slots_ |= GetSlotBit(slot);
    }
    on_progress_();
  }));
}

void PositionImporter::RetrySource(SlotIndex slot, const Error& error) {
  Source& source = sources_[slot];
  source.timer->StartAfter(kRetryDelay);
  const TimePoint now = context_.runtime.loop.Now();
  if (!source.first_failure_time) source.first_failure_time = now;
  if (now - *source.first_failure_time < kMinFailureDuration) return;
  const bool is_logged = !source.failure.empty();
  source.failure = fmt::format("cannot copy the positions of {}: {}",
                               plan_.get_source_config().slots(static_cast<int>(slot)).node_name(), error.message);
  if (!is_logged) spdlog::warn("{}; retrying", source.failure);
}

}  // namespace stripecast
