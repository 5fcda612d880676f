#include <cmath>

#include "cli/commands/commands.h"
#include "cli/commands/text_format.h"
#include "erasure/stripe_map.h"
#include "headend/admission/admission_options.h"
#include "headend/admission/capacity_model.h"

namespace stripecast {
namespace {

constexpr double kMaxDiskFillShare = 0.9;
constexpr uint64_t kGroupsPerSpare = 4;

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
    add_number("--cpu-mbit", resources_.cpu_mbit, 1, 1e7, "What a node's CPUs can send: cpu_mbit of `status --json`")
        ->default_str("");
    add_number("--group-size", group_size_, kMinGroupSize, kMaxGroupSize, "Nodes in each group");
    add_number("--mirror-level", mirror_level_, 0, kMaxGroupSize, "Mirror layers of every title");
    add_number("--library-tb", library_tb_, 0, 1e6, "The size of all titles");
    add_number("--disk-tb", disk_tb_, 0.001, 1e4, "The size of a node's disk");
  }

  void Run(CommandContext& context) const {
    const ErasureScheme scheme(group_size_);
    const auto [group_capacity, resource] = ComputeGroupCapacity(scheme);
    const double stored_tb = library_tb_ * (group_size_ + mirror_level_) / scheme.data_count();
    const double groups_for_viewers = static_cast<double>(viewer_count_) / group_capacity;
    const double groups_for_storage = stored_tb / (group_size_ * disk_tb_ * kMaxDiskFillShare);
    const auto group_count = static_cast<uint64_t>(std::ceil(std::max(groups_for_viewers, groups_for_storage)));
    const uint64_t spare_count = (group_count + kGroupsPerSpare - 1) / kGroupsPerSpare;
    const char* limit = groups_for_storage > groups_for_viewers ? "storage" : "viewers";
    context.PrintResult(
        {{"groups", group_count},
         {"nodes", group_count * group_size_},
         {"spares", spare_count},
         {"limited_by", limit},
         {"limiting_resource", GetResourceName(resource)},
         {"viewers_per_group", group_capacity},
         {"viewer_capacity", group_count * group_capacity},
         {"stored_tb", stored_tb}},
        FormatTable(
            {{"Groups", fmt::format("{}, determined by {}", group_count, limit)},
             {"Nodes", fmt::format("{}, and {} spare", group_count * group_size_, spare_count)},
             {"Viewers", fmt::format("{} ({} in each group, with one node dead and its rebuild running)",
                                     group_count * group_capacity, group_capacity)},
             {"Tightest resource", std::string(GetResourceName(resource))},
             {"Storage", fmt::format("{:.1f} of {:.1f} TB", stored_tb, group_count * group_size_ * disk_tb_)}}));
  }

 private:
  [[nodiscard]] std::pair<uint32_t, Resource> ComputeGroupCapacity(ErasureScheme scheme) const {
    if (mirror_level_ > scheme.GetMaxMirrorLevel()) {
      ThrowError("--mirror-level {} exceeds {}, the highest level in a group of {}", mirror_level_,
                 scheme.GetMaxMirrorLevel(), scheme.group_size());
    }
    GroupResources resources = resources_;
    resources.scheme = scheme;
    const StreamProfile profile{.bits_per_second = 1e6 * bitrate_mbit_,
                                .stripe_bits_per_second_deviation = 1e6 * bitrate_mbit_ * deviation_share_,
                                .mirror_level = mirror_level_,
                                .viewer_xor = ViewerXor::kPrefix};
    const uint32_t capacity = ComputeMaxStreamCount(resources, ComputeStreamLoad(scheme, profile));
    if (capacity == 0)
      ThrowError("such nodes admit no stream of {} Mbit/s; raise --link-mbit or --disk-mib-s", bitrate_mbit_);
    StreamLoad load;
    load.Add(ComputeStreamLoad(scheme, profile), capacity);
    return {capacity, ComputeLoadShare(resources, load).resource};
  }

  uint32_t viewer_count_ = 0;
  double bitrate_mbit_ = 4;
  double deviation_share_ = 0.3;
  uint32_t mirror_level_ = 0;
  double library_tb_ = 0;
  double disk_tb_ = 4;
  uint32_t group_size_ = GroupResources().scheme.group_size();
  GroupResources resources_{
      .link_mbit = 10'000, .disk_mib_s = 1000, .reserves_rebuild = true, .utilization = AdmissionOptions().utilization};
};

}  // namespace

void AddSizeCommand(CLI::App& app, CommandContext& context) {
  AddCommand<SizeCommand>(app, context, "size", "Compute the nodes that an audience needs, with the admission model");
}

}  // namespace stripecast
