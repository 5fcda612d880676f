#include <cmath>

#include "cli/commands/commands.h"
#include "cli/commands/text_format.h"
#include "erasure/loss_model.h"
#include "headend/admission/admission_options.h"
#include "headend/admission/capacity_model.h"
#include "protocol/capacity.h"
#include "protocol/gateway_sizing.h"

namespace stripecast {
namespace {

constexpr double kMaxDiskFillShare = 0.9;
constexpr uint64_t kGroupsPerSpare = 4;

constexpr std::array kComparedLayouts{GroupLayout(ErasureScheme(8)), GroupLayout(ErasureScheme(12, 2)),
                                      GroupLayout(ErasureScheme(12, 2), 1), GroupLayout(ErasureScheme(16, 2))};

// A cluster of one layout that meets the requirements.
struct ClusterSize {
  [[nodiscard]] uint64_t node_count() const { return group_count * layout.scheme().group_size(); }
  [[nodiscard]] uint64_t spare_count() const { return (group_count + kGroupsPerSpare - 1) / kGroupsPerSpare; }

  GroupLayout layout;
  uint32_t group_capacity = 0;
  Resource resource = Resource::kLink;
  uint64_t group_count = 0;
  const char* limit = "";
  double stored_tb = 0;
  LossProbability loss;
};

// The gateways that carry the HTTP players without one of them, and what each needs for that.
struct GatewaySize {
  uint64_t count = 0;
  uint64_t cache_mib = 0;
  uint64_t descriptor_count = 0;
};

Json DescribeSize(const ClusterSize& size) {
  return {{"group_size", size.layout.scheme().group_size()},
          {"parity_count", size.layout.scheme().parity_count()},
          {"reserved_faults", size.layout.reserved_fault_count()},
          {"groups", size.group_count},
          {"nodes", size.node_count()},
          {"spares", size.spare_count()},
          {"limited_by", size.limit},
          {"limiting_resource", GetResourceName(size.resource)},
          {"viewers_per_group", size.group_capacity},
          {"viewer_capacity", size.group_count * size.group_capacity},
          {"stored_tb", size.stored_tb},
          {"annual_stripe_loss_probability", size.loss.of_stripe},
          {"annual_group_loss_probability", size.loss.of_group}};
}

std::string FormatComparison(std::span<const ClusterSize> sizes) {
  Table table{{"LAYOUT", "RESERVED FAULTS", "NODES", "VIEWERS", "STORED", "STRIPE LOSS/YEAR", "GROUP LOSS/YEAR"}};
  for (const ClusterSize& size : sizes) {
    table.push_back({fmt::format("{}+{}", size.layout.scheme().data_count(), size.layout.scheme().parity_count()),
                     std::to_string(size.layout.reserved_fault_count()), std::to_string(size.node_count()),
                     std::to_string(size.group_count * size.group_capacity), fmt::format("{:.1f} TB", size.stored_tb),
                     fmt::format("{:.1e}", size.loss.of_stripe), fmt::format("{:.1e}", size.loss.of_group)});
  }
  return FormatTable(std::move(table));
}

class SizeCommand {
 public:
  void AddOptions(CLI::App& app) {
    const auto add_number = [&](const char* name, auto& field, double minimum, double maximum, const char* text) {
      return app.add_option(name, field, text)->check(MakeRangeValidator(minimum, maximum))->capture_default_str();
    };
    add_number("--viewers", viewer_count_, 1, 1e9, "Viewers at the peak")->required()->default_str("");
    add_number("--bitrate-mbit", bitrate_mbit_, 0.01, 1e4, "The mean bitrate of a stream");
    add_number("--bitrate-deviation", deviation_share_, 0, 10, "Standard deviation between stripes, over the mean");
    add_number("--link-mbit", resources_.link_mbit, 1, 1e6, "The link rate of a node");
    add_number("--disk-mib-s", resources_.disk_mib_s, 1, 1e6, "The read rate of a node's disk");
    add_number("--disk-iops", disk_iops_, 1, 1e12,
               "Its random reads a second [100 up to 300 MiB/s, else 128 for each MiB/s]")
        ->default_str("");
    app.add_flag("--interleaved", is_interleaved_, "Titles have no separate audio track, which costs its own reads");
    add_number("--cpu-mbit", resources_.cpu_mbit, 1, 1e7, "What a node's CPUs can send: cpu_mbit of `status --json`")
        ->default_str("");
    add_number("--stock-share", stock_share_, 0, 1, "The share of viewers whose players fetch media from gateways");
    add_number("--loader-share", loader_share_, 0, 1, "The share with the loader; the rest use the viewer library");
    add_number("--gateway-link-mbit", gateway_link_mbit_, 1, 1e6, "The link rate of a gateway");
    add_number("--gateway-cpu-mbit", gateway_cpu_mbit_, 1, 1e7,
               "What a gateway's CPUs can serve; see docs/performance.md")
        ->default_str("");
    add_number("--group-size", group_size_, kMinGroupSize, kMaxGroupSize, "Nodes in each group");
    add_number("--parity-count", parity_count_, 1, kMaxParityCount, "The faulty nodes that each group survives");
    add_number("--reserved-faults", resources_.reserved_faults, 1, kMaxParityCount,
               "Those that admission reserves for [all]")
        ->default_str("");
    add_number("--mirror-level", mirror_level_, 0, kMaxGroupSize, "Mirror layers of every title");
    add_number("--library-tb", library_tb_, 0, 1e6, "The size of all titles");
    add_number("--disk-tb", disk_tb_, 0.001, 1e4, "The size of a node's disk");
    add_number("--disk-failure-rate", disk_.annual_failure_rate, 0, 1, "The share of disks that fail in a year");
    add_number("--unreadable-bit-rate", disk_.unreadable_bit_rate, 0, 1e-9, "Unrecoverable errors for each bit read");
  }

  void Run(CommandContext& context) const {
    const ErasureScheme scheme = GetValueOrThrow(MakeErasureScheme(group_size_, parity_count_));
    if (mirror_level_ > scheme.GetMaxMirrorLevel()) {
      ThrowError("--mirror-level {} exceeds {}, the highest level in a group of {}", mirror_level_,
                 scheme.GetMaxMirrorLevel(), scheme.group_size());
    }
    if (resources_.reserved_faults > parity_count_)
      ThrowError("--reserved-faults {} exceeds --parity-count {}", resources_.reserved_faults, parity_count_);
    if (stock_share_ + loader_share_ > 1 + 1e-9)
      ThrowError("--stock-share {} and --loader-share {} exceed 1 together", stock_share_, loader_share_);
    const std::optional<ClusterSize> size = ComputeSize(GroupLayout(scheme, resources_.reserved_faults));
    if (!size)
      ThrowError("such nodes admit no stream of {} Mbit/s; raise --link-mbit, --disk-mib-s or --disk-iops",
                 bitrate_mbit_);

    std::vector<ClusterSize> sizes{*size};
    for (const GroupLayout layout : kComparedLayouts) {
      if (const auto other = ComputeSize(layout); other && layout != size->layout) sizes.push_back(*other);
    }
    Json result = DescribeSize(*size);
    for (const ClusterSize& compared : sizes) result["layouts"].push_back(DescribeSize(compared));
    const GatewaySize gateways = ComputeGatewaySize();
    result.update({{"gateways", gateways.count},
                   {"gateway_cache_mib", gateways.cache_mib},
                   {"gateway_descriptors", gateways.descriptor_count}});
    const std::string gateway_text =
        gateways.count == 0 ? "None; see --stock-share and --loader-share"
                            : fmt::format("{}, one of them for a loss; each with {} MiB of cache and {} descriptors",
                                          gateways.count, gateways.cache_mib, gateways.descriptor_count);
    const char* faults = size->layout.reserved_fault_count() == 1 ? "one node dead and its rebuild"
                                                                  : "two nodes dead and their rebuilds";
    const std::string summary =
        FormatTable({{"Groups", fmt::format("{}, determined by {}", size->group_count, size->limit)},
                     {"Nodes", fmt::format("{}, and {} spare", size->node_count(), size->spare_count())},
                     {"Viewers", fmt::format("{} ({} in each group, with {} running)",
                                             size->group_count * size->group_capacity, size->group_capacity, faults)},
                     {"Tightest resource", std::string(GetResourceName(size->resource))},
                     {"Gateways", gateway_text},
                     {"Storage", fmt::format("{:.1f} of {:.1f} TB", size->stored_tb,
                                             static_cast<double>(size->node_count()) * disk_tb_)}});
    context.PrintResult(result, summary + "\n\n" + FormatComparison(sizes));
  }

 private:
  [[nodiscard]] GatewaySize ComputeGatewaySize() const {
    if (viewer_count_ * (stock_share_ + loader_share_) == 0) return {};
    const double reserved_mbit =
        viewer_count_ * bitrate_mbit_ * (stock_share_ + (kDirectPlaybackShare * loader_share_));
    const double gateway_mbit = std::min(gateway_link_mbit_, gateway_cpu_mbit_);
    if (bitrate_mbit_ * (stock_share_ > 0 ? 1 : kDirectPlaybackShare) > kNewPlaybackShare * gateway_mbit) {
      ThrowError("such gateways admit no stream of {} Mbit/s; raise --gateway-link-mbit or --gateway-cpu-mbit",
                 bitrate_mbit_);
    }
    const double survivor_count = std::ceil(reserved_mbit / kNewPlaybackShare / gateway_mbit);
    const auto divide = [&](double total) {
      return static_cast<uint64_t>(std::ceil(total / survivor_count / kNewPlaybackShare));
    };
    return {static_cast<uint64_t>(survivor_count) + 1,
            divide(reserved_mbit * 1e6 / 8 * ToSeconds(kCachedMediaPerPlayback) / (1 << 20)),
            divide(viewer_count_ *
                   ((kDescriptorsPerPlayback * stock_share_) + (kDescriptorsPerDirectPlayback * loader_share_)))};
  }

  // Returns nothing if the layout admits no stream.
  [[nodiscard]] std::optional<ClusterSize> ComputeSize(GroupLayout layout) const {
    const ErasureScheme scheme = layout.scheme();
    GroupResources resources = resources_;
    resources.scheme = scheme;
    resources.reserved_faults = layout.reserved_fault_count();
    resources.disk_iops = GetDiskIops(resources.disk_mib_s, disk_iops_);
    StreamProfile profile{.bits_per_second = 1e6 * bitrate_mbit_,
                          .stripe_bits_per_second_deviation = 1e6 * bitrate_mbit_ * deviation_share_,
                          .mirror_level = std::min(mirror_level_, scheme.GetMaxMirrorLevel()),
                          .viewer_xor = ViewerXor::kPrefixAndQ,
                          .audio = {.units_per_second = is_interleaved_ ? 0 : kTypicalUnitsPerSecond}};
    const double http_share = std::min(stock_share_ + loader_share_, 1.0);
    StreamLoad mean_load;
    mean_load.Add(ComputeStreamLoad(layout, profile), 1 - http_share);
    profile.viewer_xor = ViewerXor::kNone;
    mean_load.Add(ComputeStreamLoad(layout, profile), http_share);
    resources = resources.WithReadsOf(mean_load);
    ClusterSize size{layout, ComputeMaxStreamCount(resources, mean_load)};
    if (size.group_capacity == 0) return std::nullopt;
    StreamLoad load;
    load.Add(mean_load, size.group_capacity);
    size.resource = ComputeLoadShare(resources, load).resource;

    size.stored_tb = library_tb_ * (scheme.group_size() + profile.mirror_level) / scheme.data_count();
    const double groups_for_viewers = static_cast<double>(viewer_count_) / size.group_capacity;
    const double groups_for_storage = size.stored_tb / (scheme.group_size() * disk_tb_ * kMaxDiskFillShare);
    size.group_count = static_cast<uint64_t>(std::ceil(std::max(groups_for_viewers, groups_for_storage)));
    size.limit = groups_for_storage > groups_for_viewers ? "storage" : "viewers";

    const auto node_count = static_cast<double>(size.node_count());
    DiskReliability disk = disk_;
    disk.stored_bytes = 1e12 * (library_tb_ > 0 ? size.stored_tb / node_count : disk_tb_ * kMaxDiskFillShare);
    disk.rebuild_bytes_per_second = kRebuildShare * GetNodeRate(resources, GetSlowestResource(resources)) / 8;
    size.loss = ComputeLossProbability(scheme, node_count, disk);
    return size;
  }

  uint32_t viewer_count_ = 0;
  double bitrate_mbit_ = 4;
  double deviation_share_ = 0.3;
  double stock_share_ = 0;
  double loader_share_ = 0;
  double gateway_link_mbit_ = 10'000;
  double gateway_cpu_mbit_ = HUGE_VAL;
  double disk_iops_ = 0;
  bool is_interleaved_ = false;
  uint32_t mirror_level_ = 0;
  double library_tb_ = 0;
  double disk_tb_ = 4;
  uint32_t group_size_ = GroupResources().scheme.group_size();
  uint32_t parity_count_ = 1;
  DiskReliability disk_;
  GroupResources resources_{
      .link_mbit = 10'000, .disk_mib_s = 1000, .reserves_rebuild = true, .utilization = AdmissionOptions().utilization};
};

}  // namespace

void AddSizeCommand(CLI::App& app, CommandContext& context) {
  AddCommand<SizeCommand>(app, context, "size", "Compute the servers that an audience needs, with the admission model");
}

}  // namespace stripecast
