#pragma once

#include <filesystem>

namespace stripecast {

// Runs the scenario.json of `directory` with the events and the conditions of its simulation.json, and writes the files
// that the checker reads. tools/simulate_scenario.py prepares the directory. Throws if the cluster cannot be set up.
void RunLoadSimulation(const std::filesystem::path& directory);

}  // namespace stripecast
