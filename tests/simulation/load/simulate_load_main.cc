#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "tests/simulation/load/load_simulation.h"

int main(int argc, char** argv) {
  try {
    std::string directory;
    CLI::App app("Simulates one run for scripts/simulate-scenario.");
    app.add_option("directory", directory, "Contains scenario.json and simulation.json")->required();
    CLI11_PARSE(app, argc, argv);
    stripecast::RunLoadSimulation(directory);
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    fmt::print(stderr, "stripecast-simulate-load: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
