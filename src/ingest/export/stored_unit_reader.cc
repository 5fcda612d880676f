#include "ingest/export/stored_unit_reader.h"

#include "io/loop_tasks.h"
#include "protocol/title_tracks.h"

namespace stripecast {
namespace {

constexpr size_t kMinBatchBytes = size_t{1} << 20;
constexpr size_t kWindowBytes = size_t{40} << 20;
// Reads that queue for longer would approach their timeout on a slow link or behind other exports.
constexpr Duration kTargetReadLatency = 4s;
// Consecutive rounds over all replicas of a part in which no unit was read.
constexpr int kMaxFailedRoundCount = 3;
constexpr Duration kRetryDelay = 1s;

}  // namespace

StoredUnitReader::StoredUnitReader(const TitleContext& context, proto::TitleLocation title,
                                   const std::vector<uint32_t>& parts, Locator locate)
    : context_(context), title_(std::move(title)), locate_(std::move(locate)), max_read_bytes_(2 * kMinBatchBytes) {
  for (const uint32_t index : parts) OpenNextReplica(parts_.emplace_back(Part{index}));
}

bool StoredUnitReader::OpenNextReplica(Part& part) {
  using Reader = decltype(part.reader)::element_type;
  while (part.next_replica < title_.replicas_size()) {
    const proto::ReplicaLocation& location = title_.replicas(part.next_replica++);
    if (GetPartIndex(location.replica()) != part.index || !IsValidLocation(location)) continue;
    part.reader = location.group().has_file_retention()
                      ? std::make_unique<Reader>(OrphanedReplicaReader(context_.nodes, location))
                      : std::make_unique<Reader>(ReplicaReader(context_.loop, context_.nodes, location));
    return true;
  }
  return false;
}

Task<> StoredUnitReader::RecoverFromError(Part& part, Error error) {
  if (OpenNextReplica(part)) co_return {};
  if (!locate_) co_return std::unexpected(error);
  if (++failed_round_count_ == kMaxFailedRoundCount) {
    if (error.code != ErrorCode::kNotFound) co_return std::unexpected(error);
    // kNotFound would say that the title does not exist, although only a replica has been erased.
    co_return MakeError(ErrorCode::kUnavailable, "version {} may have been replaced or deleted during the export: {}",
                        title_.title().version(), error.message);
  }
  co_await SleepFor(context_.loop, kRetryDelay);
  auto current = co_await locate_();
  if (current && current->title().version() == title_.title().version())
    *title_.mutable_replicas() = std::move(*current->mutable_replicas());
  for (Part& other : parts_) {
    other.next_replica = 0;
    OpenNextReplica(other);
  }
  co_return {};
}

Task<Manifest> StoredUnitReader::FetchManifest(Part& part) {
  if (!part.reader)
    co_return MakeError(ErrorCode::kUnavailable, "{} has no replica", DescribePart(title_.title(), part.index));
  const std::string& digest = GetStorageInfo(title_.title(), part.index).manifest_sha256();
  const auto fetch = std::visit([&](auto& reader) { return reader.FetchManifest(digest); }, *part.reader);
  const auto bytes = co_await fetch;
  co_return bytes ? Manifest::Parse(bytes->span()) : ForwardError(bytes);
}

Task<> StoredUnitReader::FetchManifests() {
  std::vector<Timeline> timelines;
  while (manifests_.size() < parts_.size()) {
    Part& part = parts_[manifests_.size()];
    auto manifest = co_await FetchManifest(part);
    if (manifest) {
      timelines.push_back(manifest->timeline);
      manifests_.push_back(std::move(*manifest));
      continue;
    }
    const auto recovered = co_await RecoverFromError(part, manifest.error());
    if (!recovered) co_return recovered;
  }
  order_ = OrderTrackUnits(timelines);
  co_return {};
}

Task<std::vector<StoredUnit>> StoredUnitReader::ReadBatch() {
  while (returned_count_ < order_.size()) {
    StartReads();
    auto units = co_await batches_.front().units;
    if (units) {
      batches_.pop_front();
      returned_count_ += units->size();
      failed_round_count_ = 0;
      StartReads();
      co_return units;
    }
    batches_.clear();
    requested_count_ = returned_count_;
    const auto recovered = co_await RecoverFromError(parts_[failed_part_], units.error());
    if (!recovered) co_return ForwardError(recovered);
  }
  co_return {};
}

void StoredUnitReader::StartReads() {
  size_t pending_bytes = 0;
  for (const PendingBatch& batch : batches_) pending_bytes += batch.length;
  while (requested_count_ < order_.size()) {
    size_t count = 0;
    size_t length = 0;
    while (requested_count_ + count < order_.size() && length < kMinBatchBytes && count < kMaxReadPieceCount) {
      const auto [part, unit] = order_[requested_count_ + count++];
      length += manifests_[part].unit_lengths[unit];
    }
    length = std::max(length, kMinBatchBytes);
    pending_bytes += length;
    if (!batches_.empty() && pending_bytes > max_read_bytes_) return;
    batches_.push_back({length, ReadUnits(std::span(order_).subspan(requested_count_, count), length)});
    requested_count_ += count;
  }
}

// Doubles the bytes in flight in each round of fast reads, and lowers them to what arrives in the target latency.
Task<std::vector<StoredUnit>> StoredUnitReader::ReadUnits(std::span<const TrackUnit> positions, size_t length) {
  const TimePoint start_time = context_.loop.Now();
  const size_t start_read_bytes = max_read_bytes_;
  std::map<size_t, std::vector<PieceId>> pieces_by_part;
  for (const auto [part, unit] : positions) pieces_by_part[part].push_back(PieceId::ForUnit(unit));
  std::map<size_t, Task<std::vector<Buffer>>> reads;
  for (const auto& entry : pieces_by_part) {
    const auto read = [&](auto& reader) { return reader.ReadPieces(manifests_[entry.first], entry.second); };
    reads.emplace(entry.first, std::visit(read, *parts_[entry.first].reader));
  }

  Result<std::vector<StoredUnit>> units = std::vector<StoredUnit>(positions.size());
  for (const auto& read : reads) {
    const auto buffers = co_await read.second;
    if (!buffers) {
      failed_part_ = read.first;
      units = ForwardError(buffers);
      break;
    }
    auto buffer = buffers->begin();
    for (size_t index = 0; index < positions.size(); ++index) {
      if (positions[index].track == read.first) (*units)[index] = {positions[index], *buffer++};
    }
  }
  const Duration latency = context_.loop.Now() - start_time;
  max_read_bytes_ = latency < kTargetReadLatency
                        ? max_read_bytes_ + length
                        : std::min<size_t>(max_read_bytes_, start_read_bytes * kTargetReadLatency / latency);
  max_read_bytes_ = std::clamp(max_read_bytes_, kMinBatchBytes, kWindowBytes);
  co_return units;
}

StoredUnitReader::Locator MakeLocator(const TitleContext& context, std::string name) {
  return [&context, name = std::move(name)] {
    return CallAsync<proto::TitleLocation>(&CatalogApi::LocateTitle, context.catalog, name);
  };
}

Task<std::vector<Manifest>> FetchManifests(const TitleContext& context, const proto::TitleLocation& title,
                                           std::vector<uint32_t> parts, StoredUnitReader::Locator locate) {
  std::deque<StoredUnitReader> readers;
  TaskGroup fetches;
  for (const uint32_t part : parts)
    fetches.AddTask(readers.emplace_back(context, title, std::vector{part}, locate).FetchManifests());
  const auto fetched = co_await fetches.WaitForResult();
  if (!fetched) co_return ForwardError(fetched);
  std::vector<Manifest> manifests;
  for (const StoredUnitReader& reader : readers) manifests.push_back(reader.manifests().front());
  co_return manifests;
}

std::string DescribePart(const proto::TitleInfo& title, uint32_t part) {
  if (!HasTracks(title)) return fmt::format("rendition {}", part);
  return fmt::format("track {:016x}", GetTrackId(GetStorageInfo(title, part).manifest_sha256()));
}

}  // namespace stripecast
