// Writes the archive files with which a cluster's groups would hold the stopped streams of many accounts, to
// OUTPUT/GROUP/bucket-NNNN. Only the first groups get every bucket. It prints the accounts of the buckets that all get.

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
#include <random>

#include "headend/accounts/shard_entry.h"
#include "headend/accounts/shard_table.h"
#include "node/positions/position_archive.h"

namespace stripecast {
namespace {

struct ArchiveOptions {
  std::filesystem::path output_directory;
  uint32_t group_count = 0;
  uint32_t full_group_count = 0;
  uint32_t common_bucket_count = 0;
  uint64_t account_count = 0;
  uint32_t position_count = 0;
  std::vector<std::string> title_ids;
};

proto::StreamRecord MakeStoppedStream(const ArchiveOptions& options, const std::string& account, size_t title_index,
                                      std::mt19937_64& random) {
  const Duration age = 6h + Duration(random() % (std::chrono::days(29) / 1us));
  const WallTime start_time = std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now()) - age;
  const uint64_t epoch = start_time.time_since_epoch() / 1us;
  proto::StreamRecord record;
  proto::Ticket& ticket = *record.mutable_ticket();
  ticket.set_group(random() % options.group_count);
  ticket.set_stream_id(
      std::to_underlying(MakeStreamId(ticket.group(), GetAccountShard(account), start_time, random())));
  ticket.set_account(account);
  ticket.set_link_id(MakeLinkId(account, random()));
  ticket.set_title_id(std::stoull(options.title_ids[title_index % options.title_ids.size()], nullptr, 16));
  ticket.set_title_version(1);
  ticket.set_resume_epoch(epoch);
  ticket.set_admission_unix_us(static_cast<int64_t>(epoch));
  ticket.set_issue_unix_ms(static_cast<int64_t>(epoch / 1000));
  record.mutable_viewer()->set_start_epoch(epoch);
  record.mutable_viewer()->set_max_streams(2);
  record.mutable_viewer()->set_admission_id(random());
  record.set_viewer_epoch(1);
  record.set_sequence(900);
  record.set_position_us(1'800'000'000);
  record.set_released_epoch(epoch);
  record.set_used_epoch(epoch);
  record.set_used_start_epoch(0);
  SetUpdateTime(start_time + 30min, record);
  return record;
}

void WriteArchives(const ArchiveOptions& options) {
  proto::ShardMap map;
  for (GroupIndex group = 0; group < options.group_count; ++group) {
    map.add_groups(group);
    std::filesystem::create_directories(options.output_directory / std::to_string(group));
  }
  const ShardTable table(map);
  const auto get_name = [](uint64_t index) { return fmt::format("account-{}", index); };
  std::vector<std::vector<uint64_t>> accounts_by_bucket(PositionArchive::kBucketCount);
  for (uint64_t index = 0; index < options.account_count; ++index)
    accounts_by_bucket[MakeAccountQuery(get_name(index)).bucket()].push_back(index);

  std::mt19937_64 random(options.account_count);
  for (uint32_t bucket = 0; bucket < PositionArchive::kBucketCount; ++bucket) {
    const bool is_common = bucket < options.common_bucket_count;
    std::map<GroupIndex, StreamRecordMap> files;
    for (const uint64_t index : accounts_by_bucket[bucket]) {
      const std::string account = get_name(index);
      if (is_common) fmt::print("{}\n", account);
      const ShardIndex shard = GetAccountShard(account);
      std::vector<GroupIndex> holders;
      std::ranges::copy_if(table.ListHolders(shard), std::back_inserter(holders),
                           [&](GroupIndex group) { return is_common || group < options.full_group_count; });
      for (uint32_t offset = 0; offset < options.position_count && !holders.empty(); ++offset) {
        const proto::StreamRecord entry =
            MakeShardEntry(MakeStoppedStream(options, account, index + offset, random), shard, /*is_final=*/true);
        for (const GroupIndex group : holders) files[group][GetStreamId(entry)] = entry;
      }
    }
    for (const auto& [group, records] : files) {
      std::ofstream file(options.output_directory / fmt::format("{}/bucket-{:04}", group, bucket), std::ios::binary);
      file.exceptions(std::ios::failbit | std::ios::badbit);
      file << EncodeArchiveFrame(records) << std::flush;
    }
  }
}

}  // namespace
}  // namespace stripecast

int main(int argc, char** argv) {
  stripecast::ArchiveOptions options;
  CLI::App app("Writes the position archives of the accounts benchmark.");
  app.add_option("--output-directory", options.output_directory)->required();
  app.add_option("--groups", options.group_count)->required()->check(CLI::PositiveNumber);
  app.add_option("--full-groups", options.full_group_count)->required();
  app.add_option("--common-buckets", options.common_bucket_count)->required();
  app.add_option("--accounts", options.account_count)->required();
  app.add_option("--positions", options.position_count, "Of each account, in different titles")->required();
  app.add_option("--title-ids", options.title_ids)->required()->delimiter(',');
  CLI11_PARSE(app, argc, argv);
  stripecast::WriteArchives(options);
  return 0;
}
