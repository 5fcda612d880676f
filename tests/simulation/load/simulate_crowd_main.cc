#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "tests/simulation/load/crowd_simulation.h"

int main(int argc, char** argv) {
  try {
    stripecast::CrowdOptions options;
    CLI::App app("Simulates a crowd for an unprepared film, and prints a report in JSON; see docs/testing.md.");
    app.option_defaults()->always_capture_default();
    app.add_option("--seed", options.seed);
    app.add_option("--groups", options.group_count)->check(CLI::PositiveNumber);
    app.add_option("--headends", options.headend_count)->check(CLI::PositiveNumber);
    app.add_option("--link-mbit", options.link_mbit)->check(CLI::PositiveNumber);
    app.add_option("--scale", options.scale, "Divides all rates and unit lengths")->check(CLI::Range(1, 1000));
    app.add_option("--viewers", options.viewer_count);
    app.add_option("--arrival-s", options.arrival_duration_s, "The time over which they arrive")
        ->check(CLI::PositiveNumber);
    app.add_option("--sampled-share", options.sampled_share, "The share that plays to the end")
        ->check(CLI::Range(0.0, 1.0));
    app.add_option("--early-s", options.early_duration_s, "All who arrive within this time play for 30 s");
    app.add_flag("--verbose", options.is_verbose, "Print the logs of all simulated processes");
    CLI11_PARSE(app, argc, argv);
    fmt::print("{}\n", stripecast::RunCrowdSimulation(options).dump(2));
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    fmt::print(stderr, "stripecast-simulate-crowd: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
