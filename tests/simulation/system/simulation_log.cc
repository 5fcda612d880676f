#include "tests/simulation/system/simulation_log.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

namespace stripecast {
namespace {

class SimulationLogSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit SimulationLogSink(const SimulatedWorld& world) : world_(world) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print(stderr, "{:9.4f} {:9} {}\n", ToSeconds(world_.Now().time_since_epoch()), world_.running_host_name,
               message.payload);
  }
  void flush_() override {}

  const SimulatedWorld& world_;
};

}  // namespace

void ConfigureSimulationLog(const SimulatedWorld& world, bool is_verbose) {
  spdlog::default_logger()->sinks() = {std::make_shared<SimulationLogSink>(world)};
  spdlog::set_level(is_verbose ? spdlog::level::debug : spdlog::level::off);
}

}  // namespace stripecast
